package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// isJSON reports whether --json was given.
func isJSON(cmd *cobra.Command) bool {
	isSet, _ := cmd.Flags().GetBool("json")
	return isSet
}

// printResult writes value as JSON if --json was given. Otherwise it calls printText, and aligns the tab-separated
// columns that printText writes.
func printResult(cmd *cobra.Command, value any, printText func(w io.Writer)) error {
	if isJSON(cmd) {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	return printTable(cmd.OutOrStdout(), printText)
}

func printTable(output io.Writer, printText func(w io.Writer)) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printMessage writes value as JSON if --json was given, and one formatted line otherwise.
func printMessage(cmd *cobra.Command, value any, format string, arguments ...any) error {
	return printResult(cmd, value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// printChange is printResult for a change that has taken effect. If standard output fails, the text goes to standard
// error and the result is still nil, because exit code 1 would report the change as refused.
func printChange(cmd *cobra.Command, value any, printText func(w io.Writer)) error { //nolint:unparam // A command returns the result.
	defer catchBrokenPipes()()
	if err := printResult(cmd, value, printText); err != nil {
		_ = printTable(cmd.ErrOrStderr(), printText) // No other stream remains.
		printNote(cmd, "the change took effect, but its result could not be printed: %v", err)
	}
	return nil
}

// selectPrinter returns the printer of a command that changes the cluster only with some flags.
func selectPrinter(isChange bool) func(cmd *cobra.Command, value any, printText func(w io.Writer)) error {
	if isChange {
		return printChange
	}
	return printResult
}

// printConfirmation is printChange for one formatted line.
func printConfirmation(cmd *cobra.Command, value any, format string, arguments ...any) error {
	return printChange(cmd, value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// catchBrokenPipes makes a write to a closed standard stream fail without ending the process, until stop is called.
func catchBrokenPipes() (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	return func() { signal.Stop(signals) }
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// escapeText returns text unchanged if it is safe to print, and as a quoted Go string if it holds control characters,
// invisible characters or invalid UTF-8, or could be mistaken for a quoted or padded one.
func escapeText(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) ||
		strings.HasPrefix(text, `"`) || text != strings.TrimSpace(text) {
		return strconv.Quote(text)
	}
	return text
}

// escapeMessage escapes the unprintable characters of a message that may quote user input, and keeps its line breaks.
func escapeMessage(message string) string {
	var builder strings.Builder
	for _, character := range message {
		if character != '\n' && isUnprintable(character) {
			builder.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			builder.WriteRune(character)
		}
	}
	return builder.String()
}

func isUnprintable(character rune) bool { return !strconv.IsPrint(character) }

// formatBytes returns byteCount in binary units, such as "1.5 MiB".
func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// formatCount returns count and the matching form of noun, such as "1 object" or "2 entries".
func formatCount[Count int | int64 | uint64](count Count, noun string) string {
	return fmt.Sprintf("%d %s", count, english.PluralWord(int(count), noun, ""))
}

// formatTime returns instant in the local time zone, or "-" for the zero time.
func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.Local().Format(time.RFC3339)
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) }

// joinNames returns the names separated by commas.
func joinNames[Name ~string](names []Name) string {
	texts := make([]string, len(names))
	for index, name := range names {
		texts[index] = escapeText(string(name))
	}
	return strings.Join(texts, ",")
}

// printNote writes one line to standard error, where it does not mix with the result. A failure does not end the command.
func printNote(cmd *cobra.Command, format string, arguments ...any) {
	defer catchBrokenPipes()()
	fmt.Fprintln(cmd.ErrOrStderr(), escapeMessage(fmt.Sprintf(format, arguments...)))
}
