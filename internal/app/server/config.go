package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/storage"
)

// DefaultCacheSize is the default of Config.CacheSize.
const DefaultCacheSize = 256 << 20

// Config holds the settings of one server. Each field has a flag, and a key in the TOML file that is named after it.
type Config struct {
	NodeID          string
	Zone            string
	DataDirectories []string // One for each disk. An empty one is a retired disk.
	Disk            int      // The number, from 1, of the disk whose node this process runs, or 0.
	DataDirectory   string   // Set by Load, unless IsSupervisor.
	MarkDirectory   string
	SecretFile      string
	Address         string
	ListenAddress   string
	Seeds           []string

	S3ListenAddress    string
	S3Endpoint         string
	S3Domains          []string
	IsBehindProxy      bool
	MaxS3Connections   int
	MultipartExpiry    time.Duration
	AdminListenAddress string
	CertificateFile    string
	KeyFile            string
	IsPlainHTTPAllowed bool

	CacheSize       ByteSize
	EraseDeadline   time.Duration
	DiskCapacity    ByteSize
	DiscardGrace    time.Duration
	AbortTimeout    time.Duration
	DeadTimeout     time.Duration
	ShutdownDelay   time.Duration
	ShutdownTimeout time.Duration
	LogLevel        slog.Level
	LogFormat       string
	AuditFile       string
	IsDataAudited   bool

	PeerWriteInterval   WriteInterval
	IsPlaintext         bool
	IsAdmissionDisabled bool
}

// RegisterFlags defines a flag for each field and stores its default.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	hostname, _ := os.Hostname() // Without one, validation asks for --id.
	flags.StringVar(&c.NodeID, "id", hostname, "unique and permanent `name` of this node (default: the host name)")
	flags.Lookup("id").DefValue = "" // The generated reference must not depend on the host.
	flags.StringVar(&c.Zone, "zone", "default", "`name` of this node's failure domain")
	flags.Var((*pathListValue)(&c.DataDirectories), "data-dir", "`directory` for the data (required); a list, or /mnt/disk{1...12}/data, runs a node for each")
	flags.IntVar(&c.Disk, "disk", 0, "run only the node of the directory with this `number` in --data-dir, from 1")
	flags.Var((*pathValue)(&c.MarkDirectory), "mark-dir",
		"tmpfs `directory` for the high-water mark, or \""+noMarkDirectory+"\" (default /dev/shm/reelstore-UID)")
	flags.Var((*pathValue)(&c.SecretFile), "secret-file", "`file` that holds the cluster secret, mode 0600 (required)")
	flags.StringVar(&c.Address, "address", "127.0.0.1:7400", "`host:port` at which peers and clients reach this node")
	flags.StringVar(&c.ListenAddress, "listen", "", "`host:port` to bind, if that differs from --address")
	flags.StringSliceVar(&c.Seeds, "join", nil, "`host:port` of nodes through which to join the cluster")

	flags.StringVar(&c.S3ListenAddress, "s3-listen", "", "`host:port` of the S3 API (default off)")
	flags.StringVar(&c.S3Endpoint, "s3-endpoint", "", "`URL` at which clients reach the S3 API, if not that of --s3-listen")
	flags.StringSliceVar(&c.S3Domains, "s3-domain", nil, "`domain` whose subdomains name buckets (virtual-host addressing)")
	flags.BoolVar(&c.IsBehindProxy, "s3-behind-proxy", false, "take the host of S3 requests from X-Forwarded-Host")
	flags.IntVar(&c.MaxS3Connections, "s3-max-connections", s3.DefaultMaxConnections, "highest `count` of open S3 connections")
	flags.DurationVar(&c.MultipartExpiry, "multipart-expiry", multipart.DefaultExpiry, "how long an unfinished multipart upload is kept")
	flags.StringVar(&c.AdminListenAddress, "admin-listen", "", "`host:port` of the console, metrics and health checks (default off)")
	flags.Var((*pathValue)(&c.CertificateFile), "tls-cert-file", "PEM certificate chain `file` for HTTPS on the S3 and admin ports")
	flags.Var((*pathValue)(&c.KeyFile), "tls-key-file", "PEM private key `file` of --tls-cert-file")
	flags.BoolVar(&c.IsPlainHTTPAllowed, "allow-plain-http", false, "serve HTTP without TLS beyond loopback, as behind a proxy")

	c.CacheSize = DefaultCacheSize
	flags.Var(&c.CacheSize, "cache-size", "memory for cached objects and index blocks")
	flags.DurationVar(&c.EraseDeadline, "erase-deadline", storage.DefaultEraseDeadline, "time within which the bytes of deleted objects leave the disk")
	flags.Var(&c.DiskCapacity, "disk-capacity", "most space that the node uses of a disk that it shares; 0 for the whole disk")
	flags.DurationVar(&c.DiscardGrace, "discard-grace", node.DefaultDiscardGrace, "how long a copy is kept after its move has committed")
	flags.DurationVar(&c.AbortTimeout, "abort-timeout", node.DefaultAbortTimeout, "how long a move waits for an unreachable destination")
	flags.DurationVar(&c.DeadTimeout, "dead-timeout", node.DefaultDeadTimeout, "how long a node is unreachable before its copies are replaced")
	flags.DurationVar(&c.ShutdownDelay, "shutdown-delay", 0, "how long to keep serving after SIGTERM while /readyz fails")
	flags.DurationVar(&c.ShutdownTimeout, "shutdown-timeout", 10*time.Second, "how long a shutdown waits for requests in progress")
	flags.TextVar(&c.LogLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&c.LogFormat, "log-format", "json", "`format` of the log on standard error: json or text")
	flags.Var((*pathValue)(&c.AuditFile), "audit-file", "`file` to which the audit log is appended (default standard error)")
	flags.BoolVar(&c.IsDataAudited, "audit-data", false, "also record each write and delete of an object in the audit log")

	c.PeerWriteInterval = WriteInterval{IsFixed: true}
	flags.Var(&c.PeerWriteInterval, "peer-write-interval", "time between two writes to a busy peer, which saves packets and adds latency; auto follows the CPU load")
	flags.BoolVar(&c.IsPlaintext, "plaintext", false, "turn off TLS on the native protocol; only to compare with stores that have none")
	flags.BoolVar(&c.IsAdmissionDisabled, "no-admission", false, "turn off overload control; only to measure what it gains")
}

// settingError is an invalid value, or a missing one, for the flag called name.
type settingError struct {
	name  string
	cause error
}

func (e *settingError) Error() string { return fmt.Sprintf("--%s: %v", e.name, e.cause) }

var (
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)
	domainPattern = regexp.MustCompile(`^\.?[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// validateSettings returns the first invalid setting, or nil.
func (c *Config) validateSettings() *settingError {
	checks := []settingError{
		{"id", validateName(c.NodeID)},
		{"zone", validateName(c.Zone)},
		{"data-dir", checkCondition(strings.Join(c.DataDirectories, "") != "", "a directory is required")},
		{"disk", checkCondition(c.Disk == 0 || slices.Contains(c.ListDisks(), c.Disk), "data-dir has no directory with the number %d", c.Disk)},
		{"secret-file", checkCondition(c.SecretFile != "", "a file is required; `reelstore cluster create-secret FILE` writes one")},
		{"address", ValidateAddress(c.Address)},
		{"listen", validateListenAddress(c.ListenAddress)},
		{"tls-cert-file", checkCondition(c.CertificateFile == "" || c.KeyFile != "", "tls-key-file is required with it")},
		{"tls-key-file", checkCondition(c.KeyFile == "" || c.CertificateFile != "", "tls-cert-file is required with it")},
		{"s3-listen", c.validateHTTPAddress(c.S3ListenAddress)},
		{"s3-endpoint", validateEndpoint(c.S3Endpoint)},
		{"s3-max-connections", checkCondition(c.MaxS3Connections > 0, "%d is not positive", c.MaxS3Connections)},
		{"multipart-expiry", checkCondition(c.MultipartExpiry >= time.Second, "%s is below 1s", c.MultipartExpiry)},
		{"admin-listen", c.validateHTTPAddress(c.AdminListenAddress)},
		{"s3-listen", checkDistinctAddresses(c.S3ListenAddress, cmp.Or(c.ListenAddress, c.Address), "the native protocol")},
		{"admin-listen", checkDistinctAddresses(c.AdminListenAddress, cmp.Or(c.ListenAddress, c.Address), "the native protocol")},
		{"admin-listen", checkDistinctAddresses(c.AdminListenAddress, c.S3ListenAddress, "S3")},
		{"erase-deadline", checkCondition(c.EraseDeadline >= time.Hour, "%s is below 1h", c.EraseDeadline)},
		{"disk-capacity", checkCondition(c.DiskCapacity == 0 || c.DiskCapacity >= 32<<20, "%s is below the minimum of 32 MiB; give a unit, as in 500GiB", &c.DiskCapacity)},
		{"cache-size", checkCondition(c.CacheSize >= 1<<20, "%s is below the minimum of 1 MiB; give a unit, as in 512MiB", &c.CacheSize)},
		{"discard-grace", checkCondition(c.DiscardGrace > 0, "%s is not positive", c.DiscardGrace)},
		{"abort-timeout", checkCondition(c.AbortTimeout > 0, "%s is not positive", c.AbortTimeout)},
		{"dead-timeout", checkCondition(c.DeadTimeout > 0, "%s is not positive", c.DeadTimeout)},
		{"shutdown-delay", checkCondition(c.ShutdownDelay >= 0, "%s is negative", c.ShutdownDelay)},
		{"shutdown-timeout", checkCondition(c.ShutdownTimeout >= 0, "%s is negative", c.ShutdownTimeout)},
		{"log-format", checkCondition(strings.EqualFold(c.LogFormat, "json") || strings.EqualFold(c.LogFormat, "text"),
			"%q is neither json nor text", c.LogFormat)},
	}
	for _, seed := range c.Seeds {
		checks = append(checks, settingError{"join", ValidateAddress(seed)})
	}
	for _, domain := range c.S3Domains {
		checks = append(checks, settingError{"s3-domain", checkCondition(domainPattern.MatchString(domain),
			"%q is not a domain such as s3.example.com; omit any scheme, wildcard and port", domain)})
	}
	for _, check := range checks {
		if check.cause != nil {
			return &check
		}
	}
	return nil
}

func checkCondition(isValid bool, format string, arguments ...any) error {
	if isValid {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

func validateName(name string) error {
	return checkCondition(namePattern.MatchString(name),
		"%q is not a valid name: expected up to 128 letters, digits, dots, underscores or hyphens", name)
}

// ValidateAddress returns an error unless address is a host:port that other machines could dial.
func ValidateAddress(address string) error {
	host, err := parseHost(address)
	if err == nil && isWildcardHost(host) {
		return fmt.Errorf("%q names no host that others can dial; a wildcard belongs in --listen", address)
	}
	return err
}

func validateListenAddress(address string) error {
	if address == "" {
		return nil
	}
	_, err := parseHost(address)
	return err
}

// checkDistinctAddresses fails if address and otherAddress have one port, and the same host or a wildcard. It resolves no names.
func checkDistinctAddresses(address, otherAddress, otherPurpose string) error {
	host, port, err := net.SplitHostPort(address)
	otherHost, otherPort, otherErr := net.SplitHostPort(otherAddress)
	isOverlapping := err == nil && otherErr == nil && strings.TrimLeft(port, "0") == strings.TrimLeft(otherPort, "0") &&
		(strings.EqualFold(host, otherHost) || isWildcardHost(host) || isWildcardHost(otherHost))
	return checkCondition(!isOverlapping, "%q uses the port of %s, which listens on %q", address, otherPurpose, otherAddress)
}

func (c *Config) validateHTTPAddress(address string) error {
	if address == "" {
		return nil
	}
	host, err := parseHost(address)
	if err == nil && c.CertificateFile == "" && !c.IsPlainHTTPAllowed && !isLoopbackHost(host) {
		return fmt.Errorf("%q would serve plain HTTP beyond loopback: set tls-cert-file and tls-key-file, or allow-plain-http", address)
	}
	return err
}

func validateEndpoint(endpoint string) error {
	parsed, err := url.Parse(endpoint)
	return checkCondition(endpoint == "" || err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https"),
		"%q is not an http:// or https:// URL", endpoint)
}

func parseHost(address string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || strings.ContainsAny(host, " \t/") {
		return "", fmt.Errorf("%q is not of the form host:port with a port from 1 to 65535", address)
	}
	return host, nil
}

func isWildcardHost(host string) bool {
	ip, _ := netip.ParseAddr(host) // A name gives the zero Addr, which is not unspecified.
	return host == "" || ip.IsUnspecified()
}

func isLoopbackHost(host string) bool {
	ip, _ := netip.ParseAddr(host) // A name gives the zero Addr, which is not loopback.
	return strings.EqualFold(host, "localhost") || ip.IsLoopback()
}

// getS3Endpoint returns the URL to publish in the directory, or "" if the S3 API is off.
func (c *Config) getS3Endpoint() string {
	if c.S3ListenAddress == "" {
		return ""
	}
	host, port, _ := net.SplitHostPort(c.S3ListenAddress)
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(c.Address)
	}
	scheme := "https://"
	if c.CertificateFile == "" {
		scheme = "http://"
	}
	return cmp.Or(c.S3Endpoint, scheme+net.JoinHostPort(host, port))
}

// ByteSize is a flag value such as "512MiB" or "2 GB".
type ByteSize int64

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, and so would read the decimal comma of "1,5GB" as 15 GB.
	if err != nil || strings.Contains(text, ",") || byteCount > math.MaxInt64/2 {
		return errors.New("expected a size such as 512MiB or 1.5GB")
	}
	*s = ByteSize(byteCount)
	return nil
}

func (s *ByteSize) String() string { return humanize.IBytes(uint64(*s)) }

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }
