//go:build race

package bubble

// HasRaceDetector reports whether the program was built with -race.
const HasRaceDetector = true
