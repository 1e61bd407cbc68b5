package auth

import "strings"

// Secrets are the cluster secrets that a node accepts. It uses the first itself. There are several only during a rotation.
type Secrets []Secret

// DeriveKeys returns the result of DeriveKey for each secret.
func (s Secrets) DeriveKeys(purpose string) (keys [][]byte) {
	for _, secret := range s {
		keys = append(keys, secret.DeriveKey(purpose))
	}
	return keys
}

// GetCACertificates returns the CA certificates of all secrets, as one PEM text.
func (s Secrets) GetCACertificates() string {
	var text strings.Builder
	for _, secret := range s {
		text.WriteString(secret.GetCACertificate())
	}
	return text.String()
}
