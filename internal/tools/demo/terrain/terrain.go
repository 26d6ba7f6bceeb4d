// Package terrain renders the map tiles of a procedural world under drifting clouds. The world
// repeats in both directions.
package terrain

import (
	"fmt"
	"image"
	"runtime"
	"sync"
	"time"
)

const (
	// TileSize is the width and height of a tile in pixels.
	TileSize = 256
	// MaxZoom is the most detailed level of the pyramid.
	MaxZoom = 3

	// These lengths are in pixels of MaxZoom.
	worldSize           = TileSize << MaxZoom
	cloudDriftPerSecond = 5
	cloudShadowOffset   = 16
)

// Tile identifies a tile of the pyramid.
type Tile struct{ Zoom, X, Y int }

func (t Tile) String() string { return fmt.Sprintf("%d/%d/%d", t.Zoom, t.X, t.Y) }

// ListTiles returns every tile of the pyramid.
func ListTiles() (tiles []Tile) {
	for zoom := range MaxZoom + 1 {
		for index := range 1 << (2 * zoom) {
			tiles = append(tiles, Tile{zoom, index % (1 << zoom), index >> zoom})
		}
	}
	return tiles
}

// texel holds the red, green and blue of the surface, and the cloud opacity at time 0.
type texel [4]uint8

// World is immutable.
type World struct{ levels [MaxZoom + 1][]texel }

// Generate computes the world, which is the same on every call.
func Generate() *World {
	elevations := make([]float64, worldSize*worldSize)
	visitPixels(func(x, y int) {
		elevations[y*worldSize+x] = computeElevation(float64(x)/worldSize, float64(y)/worldSize)
	})
	texels := make([]texel, len(elevations))
	visitPixels(func(x, y int) {
		const slopeScale = 32
		slope := slopeScale * (elevations[computeIndex(x+1, y+1, worldSize)] - elevations[computeIndex(x-1, y-1, worldSize)])
		worldX, worldY := float64(x)/worldSize, float64(y)/worldSize
		color := computeColor(worldX, worldY, elevations[y*worldSize+x], slope)
		texels[y*worldSize+x] = texel{uint8(color[0]), uint8(color[1]), uint8(color[2]), uint8(255 * computeCloudOpacity(worldX, worldY))}
	})
	world := &World{}
	world.levels[MaxZoom] = texels
	for zoom := MaxZoom - 1; zoom >= 0; zoom-- {
		world.levels[zoom] = downsampleLevel(world.levels[zoom+1], TileSize<<zoom)
	}
	return world
}

// visitPixels calls visit for each pixel of MaxZoom, on all cores.
func visitPixels(visit func(x, y int)) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for firstRow := range workerCount {
		workers.Go(func() {
			for y := firstRow; y < worldSize; y += workerCount {
				for x := range worldSize {
					visit(x, y)
				}
			}
		})
	}
	workers.Wait()
}

// computeIndex wraps x and y around a square level whose size is a power of two.
func computeIndex(x, y, size int) int { return (y&(size-1))*size + x&(size-1) }

// downsampleLevel returns a level of the given size from one of twice that size.
func downsampleLevel(source []texel, size int) []texel {
	level := make([]texel, size*size)
	for index := range level {
		top := computeIndex(index%size*2, index/size*2, 2*size)
		bottom := top + 2*size
		for channel := range level[index] {
			sum := int(source[top][channel]) + int(source[top+1][channel]) + int(source[bottom][channel]) + int(source[bottom+1][channel])
			level[index][channel] = uint8(sum / 4)
		}
	}
	return level
}

// RenderTile draws tile with the clouds where they are at the time elapsed.
func (w *World) RenderTile(tile Tile, elapsed time.Duration) *image.RGBA {
	level, size, shift := w.levels[tile.Zoom], TileSize<<tile.Zoom, MaxZoom-tile.Zoom
	drift, shadowOffset := int(elapsed.Seconds()*cloudDriftPerSecond)>>shift, cloudShadowOffset>>shift
	result := image.NewRGBA(image.Rect(0, 0, TileSize, TileSize))
	for index := range TileSize * TileSize {
		x, y := tile.X*TileSize+index%TileSize, tile.Y*TileSize+index/TileSize
		cloud := int(level[computeIndex(x-drift, y, size)][3])
		shadow := int(level[computeIndex(x-drift-shadowOffset, y-shadowOffset, size)][3])
		for channel, surface := range level[y*size+x][:3] {
			shaded := int(surface) * (512 - shadow) / 512
			result.Pix[4*index+channel] = uint8(shaded + (255-shaded)*cloud/255)
		}
		result.Pix[4*index+3] = 255
	}
	return result
}
