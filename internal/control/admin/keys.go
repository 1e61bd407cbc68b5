package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These keep a page of keyPageSize keys within rpc.MaxFrameSize.
const (
	maxDescriptionLength = 256
	maxRightCount        = 256
	keyPageSize          = 250
)

var rightNames = [...]adminapi.Right{directory.RightNone: "none", directory.RightRead: adminapi.RightRead,
	directory.RightWrite: adminapi.RightWrite, directory.RightAdmin: adminapi.RightAdmin}

func (s *Service) createKey(ctx context.Context, _ caller, request *adminapi.CreateKeyRequest) (*adminapi.Key, error) {
	if len(request.Description) > maxDescriptionLength {
		return nil, wire.NewError(wire.CodeInvalid, "description has %d bytes; the limit is %d", len(request.Description), maxDescriptionLength)
	}
	rights, err := parseRights(request.Rights)
	if err != nil {
		return nil, err
	}
	key := &directory.AccessKey{Description: request.Description, CreatedAt: s.options.Clock().UnixNano(), Rights: rights}
	if key.ID, key.Secret = auth.GenerateAccessKey(); request.RequestID != "" {
		key.ID = auth.DeriveAccessKeyID(request.RequestID)
	}
	stored, err := s.storeKeyOnce(ctx, key)
	if err != nil {
		return nil, err
	} else if stored == nil {
		return nil, wire.NewError(wire.CodeConflict, "access key %s was created by this request, and has been revoked since", key.ID)
	}
	s.options.Logger.Info("access key created", "access_key", key.ID)
	reply := s.describeKey(stored)
	reply.SecretKey = stored.Secret
	return &reply, nil
}

// errKeyExists ends an update without a write, which would sort above a revocation that a forced recovery has lost (R13).
var errKeyExists = errors.New("the access key exists")

// storeKeyOnce stores key unless its ID has been used. It returns the key with that ID, or nil if that has been revoked.
func (s *Service) storeKeyOnce(ctx context.Context, key *directory.AccessKey) (stored *directory.AccessKey, err error) {
	err = s.options.Directory.AccessKeys.Update(ctx, key.ID, func(current *directory.AccessKey) (*directory.AccessKey, error) {
		if stored = current; current != nil {
			return nil, errKeyExists
		}
		if _, err := s.options.Directory.ReadRevocation(ctx, key.ID); wire.GetCode(err) != wire.CodeNotFound {
			return nil, err
		}
		stored = key
		return key, s.bindRights(ctx, key) // Update has waited for the names that a forced recovery has lost.
	})
	if errors.Is(err, errKeyExists) {
		return stored, nil
	}
	return stored, err
}

// bindRights limits each right of key to the bucket that has the name or, if there is none, to the next one that gets it.
func (s *Service) bindRights(ctx context.Context, key *directory.AccessKey) error {
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return err
	}
	key.Generations = map[string]uint64{}
	for bucketName := range key.Rights {
		if generation := s.options.Directory.GetGeneration(bucketName); generation > 0 {
			key.Generations[bucketName] = generation
		}
	}
	return nil
}

func parseRights(named map[string]adminapi.Right) (map[string]directory.Right, error) {
	if len(named) == 0 || len(named) > maxRightCount {
		return nil, wire.NewError(wire.CodeInvalid, "a key needs rights on 1 to %d buckets; got %d", maxRightCount, len(named))
	}
	rights := map[string]directory.Right{}
	for bucketName, name := range named {
		if err := routing.ValidateBucketName(bucketName); err != nil && bucketName != directory.AllBuckets {
			return nil, wire.WrapInvalid(err)
		}
		index := slices.Index(rightNames[:], name)
		if index <= int(directory.RightNone) {
			return nil, wire.NewError(wire.CodeInvalid, "invalid right %q on bucket %q: expected read, write or admin", name, bucketName)
		}
		rights[bucketName] = directory.Right(index)
	}
	return rights, nil
}

// describeKey returns the JSON form of key without its secret.
func (s *Service) describeKey(key *directory.AccessKey) adminapi.Key {
	converted := adminapi.Key{AccessKey: key.ID, Description: key.Description, CreatedAt: adminapi.DecodeTime(key.CreatedAt), Rights: map[string]adminapi.Right{}}
	for bucketName, right := range key.Rights {
		converted.Rights[bucketName] = rightNames[min(right, directory.RightAdmin)]
		if config := s.options.Directory.GetConfigByName(bucketName); config != nil && config.Status != routing.StatusDeleted && !key.HasRight(config, right) {
			converted.EndedRights = append(converted.EndedRights, bucketName)
		}
	}
	slices.Sort(converted.EndedRights)
	return converted
}

func (s *Service) confirmKeys(ctx context.Context, _ caller, _ *empty) (empty, error) {
	return empty{}, s.options.Directory.ConfirmKeys(ctx)
}

func (s *Service) listKeys(ctx context.Context, _ caller, request *adminapi.PageRequest) (*adminapi.Page[adminapi.Key], error) {
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := s.options.Directory.CheckRestored(ctx, "further access keys"); err != nil {
		return nil, err
	}
	if request.Limit <= 0 || request.Limit > keyPageSize {
		request.Limit = keyPageSize
	}
	return selectPage(s.options.Directory.AccessKeys.List(), request, func(key *directory.AccessKey) string { return key.ID }, s.describeKey), nil
}
