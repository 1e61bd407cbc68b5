package server

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const maxSecretCount = 2

// ReadSecretFile returns the cluster secrets in the file at path, one for each line and at least one. Only its owner and
// group may be able to read the file.
func ReadSecretFile(path string) (secrets auth.Secrets, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	if info.Mode().Perm()&0o027 != 0 {
		return nil, fmt.Errorf("secret file %s has mode %04o, which opens it to other users: run chmod 600 on it",
			path, info.Mode().Perm())
	}
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	for index, line := range strings.Split(string(content), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		secret, err := auth.ParseSecret(line)
		if err != nil {
			return nil, fmt.Errorf("secret file %s: line %d: %w", path, index+1, err)
		}
		secrets = append(secrets, secret)
	}
	if len(secrets) == 0 || len(secrets) > maxSecretCount {
		return nil, fmt.Errorf("secret file %s holds %d secrets, expected one, or two during a rotation", path, len(secrets))
	}
	return secrets, nil
}

// CreateSecretFile writes a new cluster secret to path. If the file exists, the error wraps fs.ErrExist.
func CreateSecretFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create cluster secret: %w", err)
	}
	_, err = fmt.Fprintln(file, auth.GenerateSecret().Format())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		os.Remove(path)
		return fmt.Errorf("write cluster secret: %w", err)
	}
	return nil
}
