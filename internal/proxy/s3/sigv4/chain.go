package sigv4

import (
	"encoding/hex"
	"hash"

	"ecstore/internal/s3api/s3err"
)

const emptyDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// Chain verifies the signatures of an aws-chunked body, each of which covers the previous one.
type Chain struct {
	signer   hash.Hash
	previous Signature
	buffer   []byte
}

// NewChain returns the Chain that starts at the verified signature of a request.
func NewChain(seed *Signature, secret string) *Chain {
	return &Chain{signer: newSigner(secret, seed.scope), previous: *seed}
}

// VerifyChunk checks the signature of the next chunk, whose data has the SHA-256 digest.
func (c *Chain) VerifyChunk(digest []byte, signature string) error {
	return c.verifyNext(algorithm+"-PAYLOAD", emptyDigest+"\n", digest, signature)
}

// VerifyTrailer checks the signature of the trailer, whose canonical form has the SHA-256 digest.
func (c *Chain) VerifyTrailer(digest []byte, signature string) error {
	return c.verifyNext(algorithm+"-TRAILER", "", digest, signature)
}

func (c *Chain) verifyNext(algorithmName, headerDigestLine string, digest []byte, signature string) error {
	buffer := append(c.previous.appendPreamble(c.buffer[:0], algorithmName), c.previous.value...)
	c.buffer = hex.AppendEncode(append(append(buffer, '\n'), headerDigestLine...), digest)
	if !matchSignature(c.signer, c.buffer, signature) {
		return s3err.SignatureDoesNotMatch.Errorf("%s signature %.64q does not match the data", algorithmName, signature)
	}
	c.previous.value = signature
	return nil
}
