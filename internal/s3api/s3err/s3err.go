// Package s3err defines the error codes of the S3 API.
package s3err

import "fmt"

// Code is an S3 error code with its HTTP status.
type Code struct {
	Name   string
	Status int
}

// Error is an error that is reported to the client as it is.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Code.Name + ": " + e.Message }

// Errorf returns an *Error with code c. Use %.64q for client input, to bound the message.
func (c Code) Errorf(format string, arguments ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, arguments...)}
}

// The codes that the server returns.
var (
	AccessDenied                         = Code{"AccessDenied", 403}
	AccessForbidden                      = Code{"AccessForbidden", 403}
	AuthorizationHeaderMalformed         = Code{"AuthorizationHeaderMalformed", 400}
	AuthorizationQueryParametersError    = Code{"AuthorizationQueryParametersError", 400}
	BadDigest                            = Code{"BadDigest", 400}
	BadRequest                           = Code{"BadRequest", 400}
	BucketAlreadyOwnedByYou              = Code{"BucketAlreadyOwnedByYou", 409}
	BucketNotEmpty                       = Code{"BucketNotEmpty", 409}
	CopyRunSuperseded                    = Code{"CopyRunSuperseded", 409}
	CursorExpired                        = Code{"CursorExpired", 410}
	EntityTooLarge                       = Code{"EntityTooLarge", 400}
	EntityTooSmall                       = Code{"EntityTooSmall", 400}
	IllegalLocationConstraintException   = Code{"IllegalLocationConstraintException", 400}
	IncompleteBody                       = Code{"IncompleteBody", 400}
	InsufficientStorage                  = Code{"InsufficientStorage", 507}
	InternalError                        = Code{"InternalError", 500}
	InvalidAccessKeyID                   = Code{"InvalidAccessKeyId", 403}
	InvalidArgument                      = Code{"InvalidArgument", 400}
	InvalidBucketName                    = Code{"InvalidBucketName", 400}
	InvalidDigest                        = Code{"InvalidDigest", 400}
	InvalidPart                          = Code{"InvalidPart", 400}
	InvalidPartNumber                    = Code{"InvalidPartNumber", 416}
	InvalidPartOrder                     = Code{"InvalidPartOrder", 400}
	InvalidRange                         = Code{"InvalidRange", 416}
	InvalidRequest                       = Code{"InvalidRequest", 400}
	InvalidTag                           = Code{"InvalidTag", 400}
	InvalidToken                         = Code{"InvalidToken", 400}
	InvalidURI                           = Code{"InvalidURI", 400}
	KeyTooLongError                      = Code{"KeyTooLongError", 400}
	MalformedPolicy                      = Code{"MalformedPolicy", 400}
	MalformedTrailerError                = Code{"MalformedTrailerError", 400}
	MalformedXML                         = Code{"MalformedXML", 400}
	MaxMessageLengthExceeded             = Code{"MaxMessageLengthExceeded", 400}
	MetadataTooLarge                     = Code{"MetadataTooLarge", 400}
	MethodNotAllowed                     = Code{"MethodNotAllowed", 405}
	MissingContentLength                 = Code{"MissingContentLength", 411}
	NoSuchBucket                         = Code{"NoSuchBucket", 404}
	NoSuchBucketPolicy                   = Code{"NoSuchBucketPolicy", 404}
	NoSuchChangeFeed                     = Code{"NoSuchChangeFeed", 404}
	NoSuchCORSConfiguration              = Code{"NoSuchCORSConfiguration", 404}
	NoSuchCursor                         = Code{"NoSuchCursor", 404}
	NoSuchKey                            = Code{"NoSuchKey", 404}
	NoSuchLifecycleConfiguration         = Code{"NoSuchLifecycleConfiguration", 404}
	NoSuchTagSet                         = Code{"NoSuchTagSet", 404}
	NoSuchUpload                         = Code{"NoSuchUpload", 404}
	NoSuchVersion                        = Code{"NoSuchVersion", 404}
	NotImplemented                       = Code{"NotImplemented", 501}
	ObjectLockConfigurationNotFoundError = Code{"ObjectLockConfigurationNotFoundError", 404}
	PreconditionFailed                   = Code{"PreconditionFailed", 412}
	QuotaExceeded                        = Code{"QuotaExceeded", 403}
	RequestTimeout                       = Code{"RequestTimeout", 400}
	RequestTimeTooSkewed                 = Code{"RequestTimeTooSkewed", 403}
	ServiceUnavailable                   = Code{"ServiceUnavailable", 503}
	SignatureDoesNotMatch                = Code{"SignatureDoesNotMatch", 403}
	StampRefused                         = Code{"StampRefused", 412}
	SlowDown                             = Code{"SlowDown", 503}
	XAmzContentSHA256Mismatch            = Code{"XAmzContentSHA256Mismatch", 400}
)

// The codes of temporary credentials and of STS.
var (
	ExpiredToken               = Code{"ExpiredToken", 400}
	ExpiredTokenException      = Code{"ExpiredTokenException", 400}
	IDPCommunicationError      = Code{"IDPCommunicationError", 503}
	InvalidAction              = Code{"InvalidAction", 400}
	InvalidIdentityToken       = Code{"InvalidIdentityToken", 400}
	MalformedPolicyDocument    = Code{"MalformedPolicyDocument", 400}
	MissingAuthenticationToken = Code{"MissingAuthenticationToken", 403}
	PackedPolicyTooLarge       = Code{"PackedPolicyTooLarge", 400}
	ValidationError            = Code{"ValidationError", 400}
)

// CodeHeader has the code of a response to HEAD that is refused with RequestTimeTooSkewed. Such a response has no error document,
// and its status also stands for a refused access key.
const CodeHeader = "X-Ecstore-Error-Code"
