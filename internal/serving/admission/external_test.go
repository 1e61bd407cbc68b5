package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestExternalRequestsTakeTurnsByBucketAndWithNativeOnes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller := NewController(Options{Serve: respondOK})
		defer controller.Close()
		for ; !controller.round.IsExhausted(time.Now()); time.Sleep(time.Millisecond) {
			controller.round.RecordStart(time.Now(), 1, true)
		}
		admitted := make(chan string, 4)
		for _, bucket := range []string{"hot", "hot", "hot", "other"} {
			go func() {
				if _, _, isAdmitted := controller.AdmitExternal(bucket); isAdmitted {
					admitted <- bucket
				}
			}()
			synctest.Wait()
		}
		sendMany(t, controller, 2, wire.MethodGet, 1, new(outcomes))
		require.Positive(t, controller.EstimateExternalWait())

		controller.round.End(time.Now())
		var order []string
		for next, class := controller.popTask(time.Now()); next != nil; next, class = controller.popTask(time.Now()) {
			if class == ClassExternal {
				next.decision <- true
				order = append(order, <-admitted)
			} else {
				order = append(order, "native")
			}
		}
		require.Equal(t, []string{"native", "hot", "native", "other", "hot", "hot"}, order)
	})
}
