package console

import (
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	sessionLifetime = 12 * time.Hour
	maxSessionCount = 256
	// sessionHeader carries the token. The page keeps it in sessionStorage, not in a cookie: a browser would attach a
	// cookie to requests that other sites cause, and share it with the S3 port of the same host, which serves users' HTML.
	sessionHeader = "X-Reelstore-Session"
)

type session struct {
	token     string
	accessKey string
	secretKey string
	expiresAt time.Time
}

// sessionTable holds the newest sessions, oldest first.
type sessionTable struct {
	mutex    sync.Mutex
	sessions []session
}

func (t *sessionTable) addSession(accessKey, secretKey string) (token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	token = rand.Text()
	t.sessions = append(t.sessions[max(len(t.sessions)+1-maxSessionCount, 0):], session{token, accessKey, secretKey, time.Now().Add(sessionLifetime)})
	return token
}

func (t *sessionTable) findSession(matchesToken func(token string) bool) (session, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range t.sessions {
		if matchesToken(candidate.token) && time.Now().Before(candidate.expiresAt) {
			return candidate, true
		}
	}
	return session{}, false
}

func (t *sessionTable) removeSession(token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions = slices.DeleteFunc(t.sessions, func(candidate session) bool { return isSecretEqual(candidate.token, token) })
}

func isSecretEqual(left, right string) bool {
	return subtle.ConstantTimeCompare([]byte(left), []byte(right)) == 1
}

// checkAdmin returns CodeDenied unless the credential administers the cluster, or the error of a lookup that has failed.
func (c *Console) checkAdmin(accessKey, secretKey string) error {
	if accessKey != "" {
		if expectedSecret, isAdmin, err := c.options.LookupAdminSecret(accessKey); err != nil || isAdmin && isSecretEqual(expectedSecret, secretKey) {
			return err
		}
	}
	return wire.NewError(wire.CodeDenied, "wrong key, or a key without admin rights on all buckets")
}

func (c *Console) serveLogin(w http.ResponseWriter, r *http.Request) {
	var request struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	if err := decodeRequest(w, r, &request); err != nil {
		writeReply(w, nil, err)
		return
	}
	if err := c.checkAdmin(request.AccessKey, request.SecretKey); err != nil {
		// The access key is not logged, since it may be a secret that was pasted into the wrong field.
		c.options.Logger.Warn("console login failed", "remote_address", r.RemoteAddr)
		writeReply(w, nil, err)
		return
	}
	c.options.Logger.Info("console login", "access_key", request.AccessKey, "remote_address", r.RemoteAddr)
	writeReply(w, map[string]string{"token": c.sessions.addSession(request.AccessKey, request.SecretKey)}, nil)
}

func (c *Console) serveLogout(w http.ResponseWriter, r *http.Request) {
	c.sessions.removeSession(r.Header.Get(sessionHeader))
	writeReply(w, struct{}{}, nil)
}

// checkSession returns the access key of the session whose token matches. It checks that key, so that a revocation ends the session.
func (c *Console) checkSession(matchesToken func(token string) bool) (accessKey string, err error) {
	current, isFound := c.sessions.findSession(matchesToken)
	if err = c.checkAdmin(current.accessKey, current.secretKey); !isFound || wire.GetCode(err) == wire.CodeDenied {
		return "", wire.NewError(wire.CodeDenied, "log in first")
	}
	return current.accessKey, err
}

func (c *Console) requireSession(serve func(w http.ResponseWriter, r *http.Request, accessKey string)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		accessKey, err := c.checkSession(func(token string) bool { return isSecretEqual(token, r.Header.Get(sessionHeader)) })
		if err != nil {
			writeReply(w, nil, err)
			return
		}
		serve(w, r, accessKey)
	})
}

// RequireBasicAuth admits requests whose user name and password are an admin's access key and secret key.
func (c *Console) RequireBasicAuth(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		accessKey, secretKey, _ := r.BasicAuth()
		if err := c.checkAdmin(accessKey, secretKey); wire.GetCode(err) == wire.CodeDenied {
			w.Header().Set("WWW-Authenticate", `Basic realm="reelstore"`)
			http.Error(w, "an admin's access key and secret key are required", http.StatusUnauthorized)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}
