package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/base/childprocess"
)

// stopTimeout bounds a graceful stop, after which the process is killed.
const stopTimeout = 20 * time.Second

// process is one run of a server.
type process struct {
	handle  *os.Process
	logPath string
	exited  chan struct{}
	exitErr error // Set before exited is closed.

	isExitRequested atomic.Bool
}

// startProcess runs command with its output appended to logPath, restricted to cpus unless that is empty.
func startProcess(command, environment []string, logPath string, cpus []int) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	child := exec.Command(command[0], command[1:]...)
	child.Stdout, child.Stderr = logFile, logFile
	child.Env = append(os.Environ(), environment...)
	child.SysProcAttr = childprocess.NewAttributes()

	started := &process{logPath: logPath, exited: make(chan struct{})}
	startErrors := make(chan error)
	go func() {
		// The child inherits the CPU affinity of the thread that starts it, and is killed when that thread ends. The
		// thread stays locked, so the runtime discards it, with its affinity, when this goroutine returns.
		runtime.LockOSThread()
		err := setThreadAffinity(cpus)
		if err == nil {
			err = child.Start()
		}
		started.handle = child.Process
		startErrors <- err
		if err == nil {
			started.exitErr = child.Wait()
			close(started.exited)
		}
	}()
	if err := <-startErrors; err != nil {
		return nil, err
	}
	return started, nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// kill returns when the process has exited.
func (p *process) kill() {
	if p.isRunning() {
		p.isExitRequested.Store(true)
		_ = p.handle.Kill() // The only possible failure is that the process has exited.
		<-p.exited
	}
}

// stop requests a graceful shutdown. It returns an error unless the process had exited before or exits with code 0.
func (p *process) stop() error {
	if !p.isRunning() {
		return nil
	}
	p.isExitRequested.Store(true)
	_ = p.handle.Signal(syscall.SIGTERM)
	_ = p.handle.Signal(syscall.SIGCONT) // A paused process handles no signal.
	select {
	case <-p.exited:
		if p.exitErr != nil {
			return p.describeExit()
		}
		return nil
	case <-time.After(stopTimeout):
		p.kill()
		return fmt.Errorf("process was killed because it had not stopped after %s; see %s", stopTimeout, p.logPath)
	}
}

// describeExit returns an error that holds the exit status and the end of the log.
func (p *process) describeExit() error {
	const tailSize = 1024
	var tail []byte
	if logFile, err := os.Open(p.logPath); err == nil {
		defer logFile.Close()
		_, seekErr := logFile.Seek(-tailSize, io.SeekEnd) // It fails on a shorter file, which is then read whole.
		tail, _ = io.ReadAll(logFile)
		if _, wholeLines, isFound := bytes.Cut(tail, []byte("\n")); seekErr == nil && isFound {
			tail = wholeLines
		}
	}
	return fmt.Errorf("process ended with %s; %s ends with:\n%s", p.formatExitStatus(), p.logPath, bytes.TrimSpace(tail))
}

func (p *process) formatExitStatus() string {
	if p.exitErr == nil {
		return "exit status 0"
	}
	return p.exitErr.Error()
}
