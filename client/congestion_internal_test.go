package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyClientsOfOneClusterAndRouteShareACongestionController(t *testing.T) {
	shared := getCongestionController(&Options{CACertificate: "first", Addresses: []string{"a:1", "b:1"}})
	require.Same(t, shared, getCongestionController(&Options{CACertificate: "first", Addresses: []string{"b:1", "a:1"}}))
	require.NotSame(t, shared, getCongestionController(&Options{CACertificate: "second", Addresses: []string{"a:1", "b:1"}}))
	require.NotSame(t, shared, getCongestionController(&Options{CACertificate: "first", Addresses: []string{"proxy:1"}}))
}
