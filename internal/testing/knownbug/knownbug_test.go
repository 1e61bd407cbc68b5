package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeTest struct{ outcome string }

func (*fakeTest) Helper()                 {}
func (f *fakeTest) Fatalf(string, ...any) { f.outcome += "failed" }
func (f *fakeTest) Skipf(string, ...any)  { f.outcome += "skipped" }

func TestOutcomeFollowsCheck(t *testing.T) {
	for _, test := range []struct {
		mark             func(Test, string, func(require.TestingT))
		isPromiseKept    bool
		strict, expected string
	}{
		{ExpectFailure, false, "", "skipped"},
		{ExpectFailure, false, "1", "failed"},
		{ExpectFailure, true, "", "failed"},
		{AllowFailure, false, "", "skipped"},
		{AllowFailure, false, "1", "failed"},
		{AllowFailure, true, "1", ""},
	} {
		t.Setenv(strictVariable, test.strict)
		var fake fakeTest
		test.mark(&fake, "title", func(t require.TestingT) { require.True(t, test.isPromiseKept) })
		require.Equal(t, test.expected, fake.outcome, "%+v", test)
	}
}
