// node provider.mjs FOLDER_OF_MODULES ISSUER ALGORITHM TOKEN_SECONDS      A real OpenID Connect provider, with a new key at each start.
// For an https issuer, its certificate is provider.pem in the working directory.
import { createPrivateKey, generateKeyPairSync, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";

const [modules, issuer, alg, seconds] = process.argv.slice(2);
const { default: Provider } = await import(`${modules}/node_modules/oidc-provider/lib/index.js`);
// Node 20 can hang if a key is exported while the job that made it is collected. So the key is read anew from its text.
const AS_TEXT = { publicKeyEncoding: { type: "spki", format: "pem" }, privateKeyEncoding: { type: "pkcs8", format: "pem" } };
const key = (kind, options) => {
  const { privateKey } = generateKeyPairSync(kind, { ...options, ...AS_TEXT });
  return { ...createPrivateKey(privateKey).export({ format: "jwk" }), kid: randomUUID() };
};
const CLAIMS = {
  billing: { groups: ["finance", "staff"] },
  "truck-1": { realm: { roles: ["truck"] } },
  "truck-*": { realm: { roles: ["truck"] } },
  platform: {},
  intern: { groups: ["staff"], rights: { "*": ["admin"] } },
};
const provider = new Provider(issuer, {
  jwks: { keys: [key("rsa", { modulusLength: 2048 }), key("ec", { namedCurve: "P-256" }), key("ed25519")] },
  clients: Object.keys(CLAIMS).map((client_id) => ({
    client_id,
    client_secret: "secret",
    grant_types: ["client_credentials"],
    redirect_uris: [],
    response_types: [],
    token_endpoint_auth_method: "client_secret_post",
  })),
  extraTokenClaims: (_, token) => CLAIMS[token.clientId],
  ttl: { ClientCredentials: Number(seconds) },
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      enabled: true,
      defaultResource: () => "urn:ledgerline",
      getResourceServerInfo: (_, audience) => ({ audience, scope: "read operate", accessTokenFormat: "jwt", jwt: { sign: { alg } } }),
    },
  },
});
const { protocol, hostname, port } = new URL(issuer);
const tls = () => ({ cert: readFileSync("provider.pem"), key: readFileSync("provider.key") });
(protocol === "https:" ? https.createServer(tls(), provider.callback()) : http.createServer(provider.callback())).listen(port, hostname);
