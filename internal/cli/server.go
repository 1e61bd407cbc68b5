package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/app/supervisor"
)

func newServerCommand() *cobra.Command {
	var config server.Config
	var configPath string
	var isCheckOnly bool
	settings := pflag.NewFlagSet("server", pflag.ContinueOnError)
	config.RegisterFlags(settings)
	cmd := newCommand("server", "Run one node for each data directory", func(cmd *cobra.Command, _ []string) error {
		if err := config.Load(settings, configPath); err != nil {
			return err
		}
		logger := server.NewLogger(&config, cmd.ErrOrStderr())
		if isCheckOnly {
			if _, err := server.ReadSecretFile(config.SecretFile); err != nil {
				return err
			}
			if _, err := server.LoadHTTPSConfig(&config, logger); err != nil {
				return err
			}
			if err := config.CheckDiskDirectories(); err != nil {
				return err
			}
			for _, number := range config.ListDisks() {
				disk := config.SelectDisk(number)
				if err := server.ValidateMarkDirectory(&disk); err != nil {
					return fmt.Errorf("--mark-dir: %w", err)
				}
			}
			return printSettings(cmd, settings)
		}
		if config.IsSupervisor() {
			return superviseDisks(cmd, &config, logger)
		}
		server.ConfigureGarbageCollector(&config)
		server.ConfigureTimerSlack()
		return server.Run(cmd.Context(), config, logger)
	})
	cmd.Example = `  reelstore server --config /etc/reelstore/reelstore.toml
  reelstore server --id s17 --zone b --address 10.0.0.17:7400 --data-dir /var/lib/reelstore \
    --secret-file cluster.secret --join 10.0.0.1:7400`
	cmd.Flags().StringVar(&configPath, "config", "", "TOML `file` whose keys are these flags, such as data_dir; flags override it")
	cmd.Flags().BoolVar(&isCheckOnly, "check", false, "validate the settings, the secret file and the certificate, print the settings, and exit")
	cmd.Flags().AddFlagSet(settings)
	return cmd
}

// superviseDisks runs this program with its arguments again for each disk.
func superviseDisks(cmd *cobra.Command, config *server.Config, logger *slog.Logger) error {
	program, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the program for the nodes of the disks: %w", err)
	}
	return supervisor.Run(cmd.Context(), supervisor.Options{Disks: config.ListDisks(), Output: os.Stderr, Logger: logger,
		GetCommand: func(disk int) []string {
			return slices.Concat([]string{program}, os.Args[1:], []string{fmt.Sprint("--disk=", disk)})
		}})
}

func printSettings(cmd *cobra.Command, settings *pflag.FlagSet) error {
	values := make(map[string]string)
	settings.VisitAll(func(flag *pflag.Flag) { values[flag.Name] = flag.Value.String() })
	return printResult(cmd, values, func(w io.Writer) {
		settings.VisitAll(func(flag *pflag.Flag) { fmt.Fprintf(w, "%s\t%s\n", flag.Name, escapeText(values[flag.Name])) })
	})
}
