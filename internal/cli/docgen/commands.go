package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// minSharedFlagCount is the number of commands from which a flag with the same help text is described only once.
const minSharedFlagCount = 5

// listCommands returns the commands below parent that have no subcommands.
func listCommands(parent *cobra.Command) (commands []*cobra.Command) {
	if !parent.HasSubCommands() {
		return []*cobra.Command{parent}
	}
	for _, child := range parent.Commands() {
		commands = append(commands, listCommands(child)...)
	}
	return commands
}

// listFlags returns the flags of command itself. Those of "server" have a page of their own.
func listFlags(command *cobra.Command) (flags []*pflag.Flag) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden && (command.Name() != "server" || !isSetting(flag)) {
			flags = append(flags, flag)
		}
	})
	return flags
}

// isSetting reports whether a flag of "server" is also a key of the config file.
func isSetting(flag *pflag.Flag) bool { return flag.Name != "config" && flag.Name != "check" }

func formatCommands(root *cobra.Command) string {
	commands := listCommands(root)
	countsByLine := make(map[string]int)
	for _, command := range commands {
		for _, flag := range listFlags(command) {
			countsByLine[formatFlag(flag)]++
		}
	}
	var shared, sections strings.Builder
	for _, flag := range listFlags(root) {
		shared.WriteString(formatFlag(flag))
	}
	for _, command := range commands {
		usage, lines := command.Parent().CommandPath()+" "+command.Use, ""
		for _, flag := range listFlags(command) {
			line := formatFlag(flag)
			if countsByLine[line] < minSharedFlagCount {
				lines += line
				continue
			}
			usage += " [--" + flag.Name + "]"
			if !strings.Contains(shared.String(), line) {
				shared.WriteString(line)
			}
		}
		section := fmt.Sprintf("### %s\n\n`%s`\n\n%s\n\n%s",
			strings.TrimPrefix(command.CommandPath(), root.Name()+" "), usage, formatSentence(cmp.Or(command.Long, command.Short)), lines)
		fmt.Fprintf(&sections, "\n%s\n", strings.TrimSpace(section))
	}
	return "\n## Shared flags\n\n" + shared.String() + "\n## Commands\n" + sections.String()
}

func formatFlag(flag *pflag.Flag) string {
	valueName, help := pflag.UnquoteUsage(flag)
	syntax := "--" + flag.Name
	if flag.Shorthand != "" {
		syntax = "-" + flag.Shorthand + ", " + syntax
	}
	switch {
	case valueName != "" && flag.NoOptDefVal != "":
		syntax += "[=" + strings.ToUpper(valueName) + "]"
	case valueName != "":
		syntax += " " + strings.ToUpper(valueName)
	}
	return fmt.Sprintf("- `%s`: %s\n", syntax, formatHelp(flag, help))
}

func formatHelp(flag *pflag.Flag, help string) string {
	if slices.Contains([]string{"", "0", "0s", "0 B", "false", "[]"}, flag.DefValue) {
		return formatSentence(help)
	}
	return fmt.Sprintf("%s Default: `%s`.", formatSentence(help), flag.DefValue)
}

func formatSettings(server *cobra.Command) string {
	var table strings.Builder
	table.WriteString("\n| Key | Meaning |\n|---|---|\n")
	server.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if isSetting(flag) && !flag.Hidden {
			_, help := pflag.UnquoteUsage(flag)
			fmt.Fprintf(&table, "| `%s` | %s |\n", strings.ReplaceAll(flag.Name, "-", "_"), formatHelp(flag, help))
		}
	})
	return table.String()
}
