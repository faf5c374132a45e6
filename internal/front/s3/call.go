package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"log"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"ledgerline/internal/front/s3/objects"
)

// quietFor is how long a copy may work in silence. Clients give up after a minute of that.
var quietFor = 10 * time.Second

var errMalformedXML = s3err.GetAPIError(s3err.ErrMalformedXML)

// call is one request. Its methods return strings that outlive it.
type call struct {
	http fiber.Ctx
	// ctx does not end with the connection, so a write that has begun always tidies up.
	ctx         context.Context
	action      string
	user        *objects.User
	bucket, key string
	status      int
}

func (c *call) header(name string) string { return strings.Clone(c.http.Get(name)) }

func (c *call) query(name string) string {
	return string(c.http.Request().URI().QueryArgs().Peek(name))
}

func (c *call) hasQuery(name string) bool { return c.http.Request().URI().QueryArgs().Has(name) }

func (c *call) version() string { return c.query("versionId") }

// flag reads a header that is true or false, if it is there.
func (c *call) flag(name string) (bool, error) {
	value := strings.ToLower(c.header(name))
	if value != "" && value != "true" && value != "false" {
		return false, objects.BadRequest("InvalidArgument", name+" is neither true nor false.")
	}
	return value == "true", nil
}

func (c *call) readable() (*objects.Bucket, error) { return c.user.Bucket(c.ctx, c.bucket) }

func (c *call) writable() (*objects.Bucket, error) { return c.user.WritableBucket(c.ctx, c.bucket) }

// contentLength leaves out the framing of a chunked body. It is -1 if the request does not say.
func (c *call) contentLength() int64 {
	name := "Content-Length"
	if utils.IsStreamingPayload(c.header("X-Amz-Content-Sha256")) {
		name = "X-Amz-Decoded-Content-Length"
	}
	length, err := strconv.ParseInt(c.header(name), 10, 64)
	if err != nil {
		return -1
	}
	return length
}

// claimedChecksum has no value if that comes in a trailer, which the library's reader checks.
func (c *call) claimedChecksum() (objects.Checksum, error) {
	if c.header("X-Amz-Trailer") != "" && !strings.HasSuffix(c.header("X-Amz-Content-Sha256"), "-TRAILER") {
		return objects.Checksum{}, objects.BadRequest("InvalidRequest", "x-amz-trailer is given for a body that has no trailer.")
	}
	algorithm, values, err := utils.ParseChecksumHeadersAndSdkAlgo(c.http)
	named := types.ChecksumAlgorithm(strings.ToUpper(c.header("X-Amz-Checksum-Algorithm"))) // the library passes over this one
	algorithm = cmp.Or(algorithm, named)
	if err == nil && named != "" && named != algorithm {
		err = objects.BadRequest("InvalidRequest", "x-amz-checksum-algorithm is not that of the checksum.")
	}
	claim := objects.Checksum{Algorithm: strings.Clone(string(algorithm)), Value: strings.Clone(values[algorithm])}
	return claim, cmp.Or(err, utils.IsChecksumAlgorithmValid(named))
}

// body is that of an object or a part.
func (c *call) body() (*objects.Body, error) {
	reader, isThere := utils.ContextKeyBodyReader.Get(c.http).(io.Reader)
	if !isThere || c.contentLength() < 0 {
		return nil, s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	checksum, err := c.claimedChecksum()
	size := c.contentLength()
	return &objects.Body{Reader: utils.NewContentLengthReader(reader, size), Size: size, Checksum: checksum}, err
}

// checkDocument compares the body with its Content-MD5, and perhaps with its checksum.
func (c *call) checkDocument(hasOwnChecksum bool) error {
	claims := map[utils.HashType]string{utils.HashTypeContentMD5: c.header("Content-MD5")}
	if hasOwnChecksum {
		checksum, err := c.claimedChecksum()
		if err != nil {
			return err
		}
		claims[utils.HashType(strings.ToLower(checksum.Algorithm))] = checksum.Value
	}
	for kind, claim := range claims {
		if claim == "" {
			continue
		}
		checking, err := utils.NewHashReader(bytes.NewReader(c.http.BodyRaw()), claim, kind)
		if err == nil {
			_, err = io.Copy(io.Discard, checking)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *call) decode(document any) error {
	if xml.Unmarshal(c.http.BodyRaw(), document) != nil {
		return errMalformedXML
	}
	return nil
}

// set leaves out a header that would be empty. S3's own are in lower case, and some clients depend on that.
func (c *call) set(name, value string) {
	if value != "" {
		header := &c.http.Response().Header
		header.DisableNormalizing()
		header.Set(name, value)
	}
}

// setChecksum takes that of an object or of one of its parts.
func (c *call) setChecksum(sum objects.Checksum, o *objects.Object) {
	if sum.Value != "" {
		c.set("x-amz-checksum-"+strings.ToLower(sum.Algorithm), sum.Value)
		c.set("x-amz-checksum-type", o.Checksum.Type())
	}
}

// checksumField returns that for an algorithm, in a pointer to one of S3's documents. They have ten such fields.
func checksumField(document any, algorithm string) reflect.Value {
	return reflect.ValueOf(document).Elem().FieldByName("Checksum" + algorithm)
}

func addChecksum[D any](document D, sum objects.Checksum) D {
	field := checksumField(&document, sum.Algorithm)
	if sum.Value != "" && field.IsValid() && field.Type() == reflect.TypeFor[*string]() {
		field.Set(reflect.ValueOf(&sum.Value))
	}
	return document
}

func quoted(etag string) *string { return new(`"` + etag + `"`) }

func optional(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// noContent is the end of a handler whose success has no body.
func (c *call) noContent(err error) (any, error) {
	c.status = http.StatusNoContent
	return nil, err
}

func (c *call) reply(document any, err error) {
	var body []byte
	if document != nil || err != nil {
		body, c.status = c.encoder()(document, err)
	}
	c.http.Status(c.status)
	if body != nil && c.status != http.StatusNotModified {
		c.set("Content-Type", fiber.MIMEApplicationXML)
		c.http.Response().SetBodyRaw(append([]byte(xml.Header), body...))
	}
}

// encoder returns what gives the XML of an outcome, without its declaration. That may be called once the request is over.
func (c *call) encoder() func(document any, err error) (body []byte, status int) {
	requestID, hostID := utils.EnsureRequestIDs(c.http)
	return func(document any, err error) (body []byte, status int) {
		if err == nil {
			body, err = xml.Marshal(document)
		}
		if err == nil {
			return bytes.ReplaceAll(body, []byte(referenceMark), []byte("&#x")), http.StatusOK
		}
		refusal := objects.Explain(err)
		if refusal.StatusCode() >= http.StatusInternalServerError && refusal.StatusCode() != http.StatusNotImplemented {
			log.Printf("%s of %q, request %s: %v", c.action, c.bucket+"/"+c.key, requestID, err)
		}
		return bytes.TrimPrefix(refusal.XMLBody(requestID, hostID), []byte(xml.Header)), refusal.StatusCode()
	}
}

// patiently ends a handler with work that may be long, and must not touch the request. If it is long,
// the answer begins with 200 and sends spaces until it has the document or the error, as S3's own does.
// A version is a header, so work that has one must foresee it, once. If it ends with another, the answer asks for a new try.
func (c *call) patiently(hasVersion bool, work func(foresee func(version string)) (document any, version string, err error)) (any, error) {
	var document any
	var version string
	var err error
	done := make(chan struct{})
	foreseen := make(chan string, 1)
	if !hasVersion {
		close(foreseen)
	}
	go func() {
		defer close(done)
		document, version, err = work(func(version string) { foreseen <- version })
	}()
	select {
	case <-done:
	case <-time.After(quietFor):
	}
	var told string
	select {
	case <-done:
	case told = <-foreseen:
	}
	select {
	case <-done:
		c.set("x-amz-version-id", version)
		return document, err
	default:
	}
	c.set("x-amz-version-id", told)
	encode := c.encoder()
	c.set("Content-Type", fiber.MIMEApplicationXML)
	c.http.Response().ImmediateHeaderFlush = true
	c.http.RequestCtx().SetBodyStreamWriter(func(w *bufio.Writer) {
		w.WriteString(xml.Header)
		for w.Flush() == nil {
			select {
			case <-done:
				if err == nil && version != told {
					err = s3err.GetAPIError(s3err.ErrSlowDown)
				}
				body, _ := encode(document, err)
				w.Write(body)
				return
			case <-time.After(quietFor):
				w.WriteByte(' ')
			}
		}
	})
	return nil, nil
}
