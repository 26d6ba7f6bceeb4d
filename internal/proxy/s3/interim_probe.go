package s3

import "strings"

// needsInterimProbes reports whether r is an upload that comes directly from rclone. Its HTTP library reports a partial status
// line as a malformed response, for which rclone does not repeat an upload. Other peers do not get interim responses as
// probes, because nginx forwards no response after an unsolicited one.
//
// nginx need not identify itself, but it always sends its own Content-Length before the headers of its client, whereas rclone
// sends the User-Agent first. Any other intermediary is recognized by a forwarding header.
func (r *request) needsInterimProbes() bool {
	isRclone, hasLaterLength := false, false
	for _, header := range r.Headers {
		switch header.Name {
		case "user-agent":
			isRclone = strings.HasPrefix(header.Value, "rclone/")
		case "content-length":
			hasLaterLength = isRclone
		case "via", "forwarded", "x-forwarded-for", "x-forwarded-proto":
			return false
		}
	}
	return hasLaterLength && r.Method == "PUT"
}
