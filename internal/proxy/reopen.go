package proxy

import "ecstore/internal/object"

// reopenBody implements transfer.Download.Reopen. The request has been admitted already.
func (p *Proxy) reopenBody(key string) object.Body {
	var result object.Object
	_ = p.readObject(&object.GetRequest{Key: key}, &result, nil) // The download reports its own failure.
	body := result.Body
	result.Body = nil
	result.Close()
	return body
}
