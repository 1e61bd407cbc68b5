package workload

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/reelhouse/reelstore/internal/tools/workload/content"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// zipf draws ranks by rejection-inversion (Hörmann and Derflinger), which unlike rand.Zipf allows exponents up to 1.
type zipf struct {
	count     int
	exponent  float64
	low, high float64
}

func newZipf(count int, exponent float64) zipf {
	z := zipf{count: count, exponent: exponent}
	z.low, z.high = z.computeIntegral(1.5)-1, z.computeIntegral(float64(count)+0.5)
	return z
}

// computeIntegral returns an antiderivative of x^-exponent.
func (z *zipf) computeIntegral(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

// drawRank returns 0 to count-1, with a probability proportional to (rank+1)^-exponent.
func (z *zipf) drawRank(random *rand.Rand) int {
	if z.exponent == 0 {
		return random.IntN(z.count)
	}
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		logarithm := area
		if z.exponent != 1 {
			logarithm = math.Log1p(area*(1-z.exponent)) / (1 - z.exponent)
		}
		x := math.Exp(logarithm)
		rank := min(max(math.Round(x), 1), float64(z.count))
		if x >= rank || area >= z.computeIntegral(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}

// weightedChoice holds cumulative weights.
type weightedChoice []float64

func newWeightedChoice(weights []float64) weightedChoice {
	cumulative, sum := make(weightedChoice, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulative[index] = sum
	}
	return cumulative
}

func (w weightedChoice) drawIndex(random *rand.Rand) int {
	target := random.Float64() * w[len(w)-1]
	return sort.Search(len(w)-1, func(index int) bool { return w[index] > target })
}

// computeSize returns the size of every version of the key with keyHash, so that a reader knows what to expect.
func computeSize(distribution *spec.Size, keyHash uint64) int64 {
	const maxDeviations = 4
	factor, quantile := 1.0, (float64(keyHash>>12)+0.5)/(1<<52)
	switch distribution.Distribution {
	case spec.Uniform:
		factor = 2 * quantile
	case spec.LogNormal:
		deviations := min(math.Sqrt2*math.Erfinv(2*quantile-1), maxDeviations)
		factor = math.Exp(distribution.Sigma * (deviations - distribution.Sigma/2))
	}
	return max(int64(factor*float64(distribution.Mean)), content.MinSize)
}
