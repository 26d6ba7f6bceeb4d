package httpserver

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstControlCharacterIsFoundBesideAnyNeighbor(t *testing.T) {
	isControl := func(character byte) bool { return character < 0x20 || character == 0x7f }
	for pair := range 1 << 16 {
		for index := range 11 {
			text, expected := bytes.Repeat([]byte("a"), 12), 12
			text[index], text[index+1] = byte(pair), byte(pair>>8)
			if isControl(text[index]) {
				expected = index
			} else if isControl(text[index+1]) {
				expected = index + 1
			}
			if actual := findControlCharacter(text, 0); actual != expected {
				require.Equal(t, expected, actual, "text=%q", text)
			}
		}
	}
}

func BenchmarkReadHead(b *testing.B) {
	head := "GET /tiles/14/8185/5447.png HTTP/1.1\r\nHost: 127.0.0.1:9000\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\nX-Amz-Date: 20270110T020000Z\r\n" +
		"Authorization: AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20270110/us-east-1/s3/aws4_request, " +
		"SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=" + strings.Repeat("f", 64) + "\r\n\r\n"
	stream := new(strings.Reader)
	w := &worker{connection: &connection{server: new(Server)}, input: input{stream: stream}}
	for b.Loop() {
		stream.Reset(head)
		if w.input.fillBuffer() != nil || w.readHead() != nil {
			b.Fatal("the head was refused")
		}
		w.exchange.ReleaseStrings()
	}
}
