package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const startTimeout = 90 * time.Second

// processGroup is the server processes of one peer system.
type processGroup struct {
	programDirectory string // "" searches PATH.
	directory        string
	cpuList          string
	processes        []*exec.Cmd
}

func (g *processGroup) getProgramPath(program string) string {
	return filepath.Join(g.programDirectory, program)
}

// makeDirectory creates and returns a subdirectory of the group's directory.
func (g *processGroup) makeDirectory(name string) (string, error) {
	path := filepath.Join(g.directory, name)
	return path, os.MkdirAll(path, 0o700)
}

// startServer starts program on the group's CPUs, with its output in a log file.
func (g *processGroup) startServer(environment []string, program string, arguments ...string) error {
	logFile, err := os.Create(filepath.Join(g.directory, fmt.Sprintf("%s-%d.log", program, len(g.processes))))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command("taskset", append([]string{"-c", g.cpuList, g.getProgramPath(program)}, arguments...)...)
	command.Dir, command.Env, command.Stdout, command.Stderr = g.directory, append(os.Environ(), environment...), logFile, logFile
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", program, err)
	}
	g.processes = append(g.processes, command)
	return nil
}

// runCommand runs program to completion and returns its standard output.
func (g *processGroup) runCommand(ctx context.Context, program string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, g.getProgramPath(program), arguments...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("%s %s: %w: %s", program, strings.Join(arguments, " "), err, exit.Stderr)
	}
	return strings.TrimSpace(string(output)), err
}

func (g *processGroup) listPIDs() (pids []int) {
	for _, command := range g.processes {
		pids = append(pids, command.Process.Pid)
	}
	return pids
}

func (g *processGroup) stopProcesses() {
	for _, command := range g.processes {
		_ = command.Process.Kill() // It fails only if the process has exited.
		_ = command.Wait()
	}
}

// retryUntilReady calls probe until it succeeds, and returns its last error after startTimeout.
func retryUntilReady(ctx context.Context, probe func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if err := probe(); err == nil || clock.Sleep(ctx, 250*time.Millisecond) != nil {
			return err
		}
	}
}

// waitForURL returns once url answers with a status below statusLimit.
func waitForURL(ctx context.Context, url string, statusLimit int) error {
	return retryUntilReady(ctx, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode >= statusLimit {
			return fmt.Errorf("%s answered %s", url, response.Status)
		}
		return nil
	})
}
