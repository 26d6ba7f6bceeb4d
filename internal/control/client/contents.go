package client

import "ecstore/internal/control/catalog"

// GetContents returns this process's copy of the catalog, which may be old and must not be modified.
func (c *Client) GetContents() catalog.Contents { return c.State.Load().Catalog }
