package s3import

import (
	"context"
	"io"

	"github.com/reelhouse/reelstore/internal/control/assignment"
)

const (
	// maxNodeObjectCount bounds the objects that all workers of a node copy at a time. Each worker may copy one more, because an
	// object keeps its slot across retries.
	maxNodeObjectCount = 512
	// maxFetchCount bounds the keys and prefixes that a node fetches for clients at a time. A lone import gets 128.
	maxFetchCount = 192
	// maxInlineBytes bounds the inline bodies in transit. They never wait for a large object, whose download may take hours.
	maxInlineBytes = 24 << 20
	// maxChunkedBytes bounds the chunks in transit of a node's workers, and separately of its fetches.
	maxChunkedBytes = 40 << 20
)

// budgets bound the work of all imports of a node. A holder waits only for the budgets in later lines, and then for Options.Connections.
type budgets struct {
	objectSlots, fetchSlots                            *assignment.Budget
	inlineBytes, workerChunkedBytes, fetchChunkedBytes *assignment.Budget
}

func newBudgets() budgets {
	return budgets{
		objectSlots:        assignment.NewBudget(assignment.Limits{Capacity: maxNodeObjectCount, JobMinimum: 1}),
		fetchSlots:         assignment.NewBudget(assignment.Limits{Capacity: maxFetchCount}),
		inlineBytes:        assignment.NewBudget(assignment.Limits{Capacity: maxInlineBytes}),
		workerChunkedBytes: assignment.NewBudget(assignment.Limits{Capacity: maxChunkedBytes}),
		fetchChunkedBytes:  assignment.NewBudget(assignment.Limits{Capacity: maxChunkedBytes}),
	}
}

// budgetedSource holds a unit of connections during each request. So the request's timeout starts only after the wait for it.
type budgetedSource struct {
	source      Source
	connections *assignment.Budget
	owner       assignment.Owner
}

func runRequest[Result any](ctx context.Context, s *budgetedSource, request func() (Result, error)) (result Result, _ error) {
	release, err := s.connections.Acquire(ctx, s.owner, 1)
	if err != nil {
		return result, err
	}
	defer release()
	return request()
}

// ListPage implements Source.
func (s *budgetedSource) ListPage(ctx context.Context, query ListQuery) (*ListPage, error) {
	return runRequest(ctx, s, func() (*ListPage, error) { return s.source.ListPage(ctx, query) })
}

// DescribeObject implements Source.
func (s *budgetedSource) DescribeObject(ctx context.Context, listed SourceObject) (*SourceObject, error) {
	return runRequest(ctx, s, func() (*SourceObject, error) { return s.source.DescribeObject(ctx, listed) })
}

// GetPartSize implements Source.
func (s *budgetedSource) GetPartSize(ctx context.Context, described *SourceObject, partNumber int) (int64, error) {
	return runRequest(ctx, s, func() (int64, error) { return s.source.GetPartSize(ctx, described, partNumber) })
}

// OpenObject implements Source. The body holds the unit until it is closed.
func (s *budgetedSource) OpenObject(ctx context.Context, described *SourceObject, offset int64) (io.ReadCloser, error) {
	release, err := s.connections.Acquire(ctx, s.owner, 1)
	if err != nil {
		return nil, err
	}
	body, err := s.source.OpenObject(ctx, described, offset)
	if err != nil {
		release()
		return nil, err
	}
	return &budgetedBody{ReadCloser: body, release: release}, nil
}

type budgetedBody struct {
	io.ReadCloser
	release func()
}

func (b *budgetedBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
