// This example uses the gRPC API with no library of Ledgerline's.
//
//   npm ci --prefix examples/node
//   LEDGERLINE_CONFIG=cell/client.toml node examples/node/main.js
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { parse } from "smol-toml";

function connect(configPath) {
  const config = parse(readFileSync(configPath, "utf8"));
  const [cell] = config.cells;
  const read = (path) => readFileSync(resolve(dirname(configPath), path));

  // Every node's certificate is the authority's, an executor's too. So the role
  // in it must be checked, where TLS would usually check a host name.
  const checkServerIdentity = (_host, certificate) => {
    const identity = certificate.subjectaltname.split(", ").find((name) => name.startsWith("URI:ledgerline:"));
    const url = identity && new URL(identity.slice("URI:".length));
    if (url?.host !== "gateway" || url.searchParams.get("cell") !== cell.name) return new Error(`not a gateway of ${cell.name}`);
  };
  const credentials = grpc.credentials.createSsl(read(config.authority), read(config.key), read(config.certificate), { checkServerIdentity });

  const repository = fileURLToPath(new URL("../..", import.meta.url));
  const definition = loadSync("api/ledgerline.proto", { includeDirs: [repository], longs: String, enums: String, defaults: true });
  const { Metadata } = grpc.loadPackageDefinition(definition).ledgerline.v1;
  // The name is only sent, since TLS may not send an address in its place.
  return new Metadata(cell.gateways[0], credentials, { "grpc.ssl_target_name_override": cell.name });
}

if (!process.env.LEDGERLINE_CONFIG) throw new Error("set LEDGERLINE_CONFIG as `ledgerline up` printed it");
const metadata = connect(process.env.LEDGERLINE_CONFIG);
const call = (method, request) => promisify(metadata[method]).call(metadata, request, { deadline: Date.now() + 10_000 });

const { session } = await call("openSession", { ttlMs: 30_000 });
const path = `/letters-${session}`;
// `unanswered` is the lowest ID that may yet be sent again: with one write at a time, the write's own.
// Without it the cell keeps every reply for 60 s, and refuses a busy client's writes as OVERLOADED.
await call("mkdir", { path, session, requestId: 1, unanswered: 1 });

// After OUTCOME_UNKNOWN or a broken connection, send the same request again: it takes effect once.
const create = { path: `${path}/1962.txt`, session, requestId: 2, unanswered: 2 };
const first = await call("create", create);
const again = await call("create", create);
console.log(`created inode ${first.inode}, and the retry got inode ${again.inode}`);

// An error's message begins with its code.
await call("create", { ...create, requestId: 3, unanswered: 3 }).catch((error) => console.log(`a new request got ${error.details}`));

const { entries } = await call("list", { path });
console.log(`${path} holds ${entries.map((entry) => entry.name).join(", ")}`);

await call("unlink", { path: create.path, session, requestId: 4, unanswered: 4 });
await call("rmdir", { path, session, requestId: 5, unanswered: 5 });
await call("closeSession", { session });
metadata.getChannel().close(); // its own close is the API's
