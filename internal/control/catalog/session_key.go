package catalog

import "strings"

// SessionKeyIDPrefix starts the access key ID of temporary credentials, which the catalog does not store.
const SessionKeyIDPrefix = "ASIAEC"

// IsSessionKeyID reports whether id belongs to temporary credentials. No AccessKey may have such an ID.
func IsSessionKeyID(id string) bool { return strings.HasPrefix(id, SessionKeyIDPrefix) }
