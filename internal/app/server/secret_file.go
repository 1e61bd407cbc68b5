package server

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// ReadSecretFile returns the cluster secret in the file at path, which only its owner and group may be able to read.
func ReadSecretFile(path string) (auth.Secret, error) {
	info, err := os.Stat(path)
	if err != nil {
		return auth.Secret{}, fmt.Errorf("read cluster secret: %w", err)
	}
	if info.Mode().Perm()&0o027 != 0 {
		return auth.Secret{}, fmt.Errorf("secret file %s has mode %04o, which opens it to other users: run chmod 600 on it",
			path, info.Mode().Perm())
	}
	content, err := readTextFile(path)
	if err != nil {
		return auth.Secret{}, fmt.Errorf("read cluster secret: %w", err)
	}
	secret, err := auth.ParseSecret(strings.TrimSpace(string(content)))
	if err != nil {
		return auth.Secret{}, fmt.Errorf("secret file %s: %w", path, err)
	}
	return secret, nil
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
