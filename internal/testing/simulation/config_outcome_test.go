package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestConfigChangeThatMayStillBeChosenHasAnUnknownOutcome(t *testing.T) {
	for name, changeConfig := range map[string]func(*scenario) error{
		"settings": func(s *scenario) error {
			return s.runCommand("d", func(ctx context.Context, via *node.Node) error {
				return via.Admin.UpdateSettings(ctx, mainBucket, func(settings *routing.Settings) { settings.IsPublicRead = true })
			})
		},
		"move": func(s *scenario) error {
			_, err := s.newAdminVia("d").MoveBucket(s.t.Context(), adminapi.MoveRequest{Name: mainBucket, From: "a", To: "e"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				time.Sleep(observationTime) // The nodes register.
				s.network.rejectMessages(matchProposal(func(*routing.Config) bool { return true }), matchReceiver("b", "c"))
				err := changeConfig(s)
				require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
				require.EqualValues(s.t, 1, s.getConfig().Version)
				s.healCluster()
				time.Sleep(2 * observationTime)
				require.Greater(s.t, s.getConfig().Version, uint64(1))
			})
		})
	}
}
