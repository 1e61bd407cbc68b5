package report

// Step is the traffic at one offered rate. Rates are operations per second.
type Step struct {
	Traffic
	OfferedRate, Goodput float64
}

// ListSteps returns one Step for a load without RateSteps. Otherwise it omits the first fifth of each step, in which the
// cluster adapts to the rate.
func (l *Load) ListSteps() []Step {
	if len(l.RateSteps) == 0 {
		return []Step{{l.Total, float64(l.Total.GetCount()) / l.Duration.Seconds(), float64(l.Total.GetSuccessCount()) / l.Duration.Seconds()}}
	}
	steps, length := make([]Step, len(l.RateSteps)), len(l.Seconds)/len(l.RateSteps)
	for index := range steps {
		step, seconds := &steps[index], l.Seconds[index*length+length/5:(index+1)*length]
		for second := range seconds {
			step.Merge(&seconds[second])
		}
		step.OfferedRate, step.Goodput = l.RateSteps[index], float64(step.GetSuccessCount())/float64(len(seconds))
	}
	return steps
}
