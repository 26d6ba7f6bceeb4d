package protocol

// WithoutTags returns the ID of the content of a state, which is everything but its tags.
func (id StateID) WithoutTags() StateID {
	id.Metadata[RegisterTags] = MetadataTimestamp{}
	return id
}
