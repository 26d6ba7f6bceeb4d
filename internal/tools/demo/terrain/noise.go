package terrain

import "math"

// gradients holds evenly spaced unit vectors.
var gradients = func() (vectors [256][2]float64) {
	for index := range vectors {
		vectors[index][0], vectors[index][1] = math.Sincos(2 * math.Pi * float64(index) / 256)
	}
	return vectors
}()

// sampleNoise returns gradient noise in about [-0.7, 0.7] with a period of 1 in x and y.
// frequency must be a power of two.
func sampleNoise(seed uint32, frequency int, x, y float64) float64 {
	// The offset keeps the lattices of different octaves from sharing their zeros.
	x, y = x*float64(frequency)+0.37*float64(seed), y*float64(frequency)+0.61*float64(seed)
	cellX, cellY := math.Floor(x), math.Floor(y)
	x, y = x-cellX, y-cellY
	projectGradient := func(cornerX, cornerY int) float64 {
		hash := uint32((int(cellX)+cornerX)&(frequency-1))*0x9e3779b1 ^ uint32((int(cellY)+cornerY)&(frequency-1))*0x85ebca77 ^ seed*0xc2b2ae3d
		gradient := &gradients[(hash^hash>>15)*0x2c1b3c6d>>24]
		return gradient[0]*(x-float64(cornerX)) + gradient[1]*(y-float64(cornerY))
	}
	weightX, weightY := smoothStep(0, 1, x), smoothStep(0, 1, y)
	return interpolate(interpolate(projectGradient(0, 0), projectGradient(1, 0), weightX), interpolate(projectGradient(0, 1), projectGradient(1, 1), weightX), weightY)
}

// sumOctaves returns fractal noise: each octave has twice the frequency and gain times the amplitude.
func sumOctaves(seed uint32, frequency, octaveCount int, gain, x, y float64) (sum float64) {
	amplitude := 1.0
	for octave := range octaveCount {
		sum += amplitude * sampleNoise(seed+uint32(octave), frequency<<octave, x, y)
		amplitude *= gain
	}
	return sum
}

// sumRidges returns ridged noise in about [0, 2], which is rough on crests and smooth in valleys.
func sumRidges(seed uint32, frequency, octaveCount int, x, y float64) (sum float64) {
	amplitude, weight := 1.0, 1.0
	for octave := range octaveCount {
		ridge := 1 - 1.5*math.Abs(sampleNoise(seed+uint32(octave), frequency<<octave, x, y))
		ridge *= ridge * weight
		sum += amplitude * ridge
		amplitude, weight = amplitude/2, min(1.6*ridge, 1)
	}
	return sum
}

func interpolate(from, to, weight float64) float64 { return from + (to-from)*weight }

// smoothStep rises from 0 at low to 1 at high.
func smoothStep(low, high, value float64) float64 {
	ratio := (value - low) / (high - low)
	if ratio <= 0 {
		return 0
	} else if ratio >= 1 {
		return 1
	}
	return ratio * ratio * (3 - 2*ratio)
}
