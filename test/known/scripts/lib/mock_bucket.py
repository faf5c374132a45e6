"""A bucket on loopback, in the script's own memory."""
import hashlib, http.server, os, re, threading, urllib.parse


class Bucket(http.server.BaseHTTPRequestHandler):
    """A bucket for small objects. Any key may delete. While it is full, an upload can begin, but no bytes are taken."""
    protocol_version = "HTTP/1.1"
    objects, is_full = {}, False

    def log_message(self, *_):
        pass

    def send(self, status, body=b""):
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def fail(self, status, code):
        self.send(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")

    def serve(self):
        url = urllib.parse.urlsplit(self.path)
        key, query = urllib.parse.unquote(url.path)[1:].partition("/")[2], dict(urllib.parse.parse_qsl(url.query, True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "Authorization" not in self.headers:
            self.fail(403, "AccessDenied")
        elif self.command == "PUT" and self.is_full:
            self.fail(400, "XMinioAdminBucketQuotaExceeded")
        elif self.command == "POST" and "uploads" in query and self.is_full:
            self.send(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
        elif "delete" in query:
            for name in re.findall("<Key>(.*?)</Key>", body.decode()):
                self.objects.pop(name, None)
            self.send(200, "<DeleteResult/>")
        elif "list-type" in query:
            prefix = query.get("prefix", "")
            names = [name for name in sorted(self.objects) if name.startswith(prefix) and name > query.get("start-after", "")
                     and not (query.get("delimiter") and "/" in name[len(prefix):])]
            self.send(200, "<ListBucketResult>" + "".join(f"<Contents><Key>{name}</Key></Contents>" for name in names) + "</ListBucketResult>")
        elif not key:
            self.send(200, "<LocationConstraint/>" if "location" in query else "<VersioningConfiguration/>" if "versioning" in query else "<ListMultipartUploadsResult/>")
        elif self.command == "POST":
            self.fail(501, "NotImplemented")
        elif self.command == "DELETE":
            self.objects.pop(key, None)
            self.send(204)
        elif self.command == "PUT" and key in self.objects and "If-None-Match" in self.headers:
            self.fail(412, "PreconditionFailed")
        elif self.command == "PUT":
            self.objects[key] = body
            self.send(200)
        elif key in self.objects:
            self.send(200, self.objects[key])
        else:
            self.fail(404, "NoSuchKey")

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


def serve_bucket(s):
    """Returns its address. Programs that start afterwards have its keys, and no others."""
    for name in [name for name in os.environ if name.upper().endswith("_PROXY") or name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="only-for-this-test", HOME=s.dir)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "http://127.0.0.1:%d/archive" % server.server_port
