package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image/jpeg"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/tools/demo/terrain"
)

const (
	frameInterval     = time.Second
	uploadConcurrency = 16
	jpegQuality       = 88
	// Each tagger sends at most one request per tagInterval.
	taggerCount = 4
	tagInterval = 40 * time.Millisecond

	// The page verifies each tile against these two metadata headers.
	digestHeader = "x-amz-meta-sha256"
	frameHeader  = "x-amz-meta-frame"
)

// publisher keeps overwriting and tagging every tile.
type publisher struct {
	bucket    *bucketClient
	world     *terrain.World
	tiles     []terrain.Tile
	startTime time.Time

	uploadCount, tagUpdateCount, failureCount atomic.Int64
}

func formatKey(tile terrain.Tile) string { return tile.String() + ".jpg" }

// publishFrame renders every tile before it uploads any, which shortens the time in which
// adjacent tiles show different frames.
func (p *publisher) publishFrame(ctx context.Context, frame int) error {
	elapsed := time.Since(p.startTime)
	images, failures := make([]bytes.Buffer, len(p.tiles)), make([]error, len(p.tiles))
	for index, tile := range p.tiles {
		if err := jpeg.Encode(&images[index], p.world.RenderTile(tile, elapsed), &jpeg.Options{Quality: jpegQuality}); err != nil {
			return err
		}
	}
	var uploads errgroup.Group
	uploads.SetLimit(uploadConcurrency)
	for index, tile := range p.tiles {
		uploads.Go(func() error {
			header := http.Header{"Content-Type": {"image/jpeg"}}
			header.Set(digestHeader, computeDigest(images[index].Bytes()))
			header.Set(frameHeader, strconv.Itoa(frame))
			failures[index] = p.recordResult(ctx, &p.uploadCount, p.bucket.sendPut(ctx, formatKey(tile), header, images[index].Bytes()))
			return nil
		})
	}
	uploads.Wait()
	return errors.Join(failures...)
}

func (p *publisher) tagRandomTile(ctx context.Context) {
	body := fmt.Appendf(nil, "<Tagging><TagSet><Tag><Key>reviewed</Key><Value>%d</Value></Tag></TagSet></Tagging>", time.Now().UnixMilli())
	key := formatKey(p.tiles[rand.IntN(len(p.tiles))])
	p.recordResult(ctx, &p.tagUpdateCount, p.bucket.sendPut(ctx, key+"?tagging", nil, body))
}

// recordResult counts and returns err. A request that the shutdown cancelled is not a failure.
func (p *publisher) recordResult(ctx context.Context, successCount *atomic.Int64, err error) error {
	if err == nil {
		successCount.Add(1)
	} else if ctx.Err() == nil {
		p.failureCount.Add(1)
		slog.Warn("write failed", "error", err)
	}
	return err
}

// publishUntilDone continues after frame 1 until ctx ends.
func (p *publisher) publishUntilDone(ctx context.Context) {
	var workers sync.WaitGroup
	for range taggerCount {
		workers.Go(func() { repeatUntilDone(ctx, tagInterval, func() { p.tagRandomTile(ctx) }) })
	}
	frame := 1
	repeatUntilDone(ctx, frameInterval, func() {
		frame++
		p.publishFrame(ctx, frame) // recordResult has reported each failure
	})
	workers.Wait()
}

func repeatUntilDone(ctx context.Context, interval time.Duration, step func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		select {
		case <-ticks:
			step()
		case <-ctx.Done():
		}
	}
}
