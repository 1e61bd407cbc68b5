package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// scheduleFlag is the value of --at. It stores the zero time for "now".
type scheduleFlag struct{ instant *time.Time }

func addScheduleFlag(cmd *cobra.Command, instant *time.Time) {
	cmd.Flags().Var(scheduleFlag{instant}, "at",
		"when the write windows switch, such as 02:00, +90m or 2027-01-31T02:00:00Z; backfill starts at once")
}

func (f scheduleFlag) Set(text string) (err error) {
	*f.instant, err = parseSchedule(text, time.Now())
	return err
}

func (f scheduleFlag) String() string { return "" }

func (scheduleFlag) Type() string { return "time" }

// parseSchedule reads an RFC 3339 time, a date and time in the zone of now, the next occurrence of a time of day, or a
// duration from now.
func parseSchedule(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if strings.EqualFold(text, "now") {
		return time.Time{}, nil
	}
	if delay, err := time.ParseDuration(text); err == nil && delay >= 0 {
		return now.Add(delay), nil
	}
	if instant, isValid := parseAbsoluteTime(text, now.Location()); isValid {
		return instant, nil
	} else if timeOfDay, isValid := parseTimeOfDay(text); isValid {
		return findNextOccurrence(timeOfDay, now), nil
	}
	return time.Time{}, errors.New("expected a time of day (02:00), a duration (+90m), a local time (2027-01-31T02:00) " +
		"or an RFC 3339 time (2027-01-31T02:00:00Z)")
}

// parseAbsoluteTime reads an RFC 3339 time, or a date and time in location.
func parseAbsoluteTime(text string, location *time.Location) (_ time.Time, isValid bool) {
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if instant, err := time.ParseInLocation(layout, normalized, location); err == nil {
			return instant, true
		}
	}
	return time.Time{}, false
}

func parseTimeOfDay(text string) (_ time.Time, isValid bool) {
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if timeOfDay, err := time.Parse(layout, text); err == nil {
			return timeOfDay, true
		}
	}
	return time.Time{}, false
}

func findNextOccurrence(timeOfDay, now time.Time) time.Time {
	for day := now.Day(); ; day++ {
		instant := time.Date(now.Year(), now.Month(), day, timeOfDay.Hour(), timeOfDay.Minute(), timeOfDay.Second(), 0, now.Location())
		if instant.After(now) {
			return instant
		}
	}
}

// describeSchedule returns a clause to append to a message, or "" for the zero time.
func describeSchedule(instant time.Time) string {
	switch {
	case instant.IsZero():
		return ""
	case instant.Before(time.Now()):
		return "; " + formatTime(instant) + " has passed, so windows switch as soon as backfill ends"
	}
	return "; windows switch at " + formatTime(instant)
}

// addWorkFlags defines the flags of a series of moves that the cluster executes by itself.
func addWorkFlags(cmd *cobra.Command, instant *time.Time, shouldNotWait, shouldCancel *bool) {
	addScheduleFlag(cmd, instant)
	addNoWaitFlag(cmd, shouldNotWait)
	cmd.Flags().BoolVar(shouldCancel, "cancel", false, "drop the remaining moves and abort the running ones")
	cmd.MarkFlagsMutuallyExclusive("at", "cancel")
}
