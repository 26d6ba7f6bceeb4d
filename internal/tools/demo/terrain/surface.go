package terrain

import "math"

type rgb [3]float64

func (c rgb) blendWith(other rgb, weight float64) rgb {
	return rgb{interpolate(c[0], other[0], weight), interpolate(c[1], other[1], weight), interpolate(c[2], other[2], weight)}
}

var (
	deepWater    = rgb{10, 38, 74}
	shelfWater   = rgb{19, 84, 128}
	shallowWater = rgb{72, 178, 184}
	sand         = rgb{222, 208, 160}
	steppe       = rgb{176, 166, 102}
	grassland    = rgb{104, 146, 72}
	forest       = rgb{44, 96, 56}
	rock         = rgb{136, 120, 102}
	snow         = rgb{244, 246, 250}
)

// computeElevation returns a value in about [-0.7, 1.2], where 0 is sea level.
func computeElevation(x, y float64) float64 {
	x, y = x+0.014*sumOctaves(10, 8, 2, 0.5, x, y), y+0.014*sumOctaves(20, 8, 2, 0.5, x, y)
	elevation := sumOctaves(130, 4, 9, 0.52, x, y) - 0.01
	if elevation <= 0 {
		return elevation
	}
	return 0.5*elevation + 0.38*smoothStep(0.02, 0.45, elevation)*sumRidges(40, 32, 5, x, y)
}

// computeColor returns the color of the surface. slope is positive where it faces the sun.
func computeColor(x, y, elevation, slope float64) rgb {
	if elevation <= 0 {
		color := deepWater.blendWith(shelfWater, math.Exp(5*elevation)).blendWith(shallowWater, math.Exp(32*elevation))
		return applyLight(color, 0.06*slope)
	}
	moisture := sumOctaves(50, 8, 7, 0.68, x, y)
	color := steppe.blendWith(grassland, smoothStep(-0.45, 0, moisture)).blendWith(forest, smoothStep(-0.05, 0.3, moisture))
	color = sand.blendWith(color, smoothStep(0.001, 0.012, elevation))
	color = color.blendWith(rock, smoothStep(0.28, 0.58, elevation-0.15*moisture))
	return applyLight(color.blendWith(snow, smoothStep(0.66, 0.82, elevation+0.1*moisture)), slope)
}

func applyLight(color rgb, slope float64) rgb {
	light := slope / math.Sqrt(1+slope*slope)
	if light > 0 {
		return color.blendWith(rgb{255, 248, 222}, 0.3*light)
	}
	return color.blendWith(rgb{14, 26, 48}, -0.62*light)
}

// computeCloudOpacity returns a value in [0, 1].
func computeCloudOpacity(x, y float64) float64 {
	return 0.92 * smoothStep(0.22, 0.72, sumOctaves(60, 8, 7, 0.6, x+0.03*sampleNoise(70, 8, x, y), y))
}
