package simulation

import (
	"math/rand/v2"
	"time"
)

// durationScaleCount is the number of powers of two over which drawDuration spreads.
const durationScaleCount = 8

// chooseOne returns a random option, or the zero value if there is none.
func chooseOne[T any](random *rand.Rand, options ...T) (chosen T) {
	if len(options) > 0 {
		chosen = options[random.IntN(len(options))]
	}
	return chosen
}

func drawBool(random *rand.Rand, probability float64) bool { return random.Float64() < probability }

// drawInt returns a number from minValue to maxValue inclusive.
func drawInt(random *rand.Rand, minValue, maxValue int) int {
	return minValue + random.IntN(maxValue-minValue+1)
}

// drawDuration returns less than maxDuration, with each order of magnitude about equally likely.
func drawDuration(random *rand.Rand, maxDuration time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(maxDuration))) >> random.IntN(durationScaleCount)
}

// weights gives the relative frequency of each element of a list.
type weights []int

// drawWeights omits a random part of the elements. A run with few kinds of fault
// repeats them often enough to reach states that a mix of all kinds would disturb.
func drawWeights(random *rand.Rand, elementCount int) weights {
	drawn, probability := make(weights, elementCount), chooseOne(random, 0.25, 0.5, 1)
	for index := range drawn {
		if drawBool(random, probability) {
			drawn[index] = drawInt(random, 1, 10)
		}
	}
	drawn[random.IntN(elementCount)]++
	return drawn
}

func (w weights) drawIndex(random *rand.Rand) (chosenIndex int) {
	total := 0
	for index, weight := range w {
		if total += weight; weight > 0 && random.IntN(total) < weight {
			chosenIndex = index
		}
	}
	return chosenIndex
}
