package routing

import "strings"

// PackedConfig is a Config in its encoded form, which takes a quarter of the memory. The zero value stands for nil.
type PackedConfig struct{ encoded string }

// Pack returns c as a PackedConfig, and its name as a string that shares that memory.
func (c *Config) Pack() (packed PackedConfig, name string) {
	encoded, _ := c.MarshalMsg(nil) // No field of a Config can fail to encode.
	packed.encoded = string(encoded)
	return packed, packed.encoded[strings.Index(packed.encoded, c.Name):][:len(c.Name)]
}

// Unpack returns a new Config that equals the packed one.
func (p PackedConfig) Unpack() *Config {
	if p.encoded == "" {
		return nil
	}
	config := new(Config)
	_, _ = config.UnmarshalMsg([]byte(p.encoded)) // Only Pack writes these bytes.
	return config
}
