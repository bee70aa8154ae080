/** The reads of the HTTP API, and the generated types. UPDATE_GENERATED=1 rewrites those. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { ApiError, Client, Payer } from "../src/index.js";
import { collectItems, createAddress, Devnet, ROOT } from "./devnet.js";

const devnet = await Devnet.start();

test("generated types are current", async () => {
  const [output, cwd] = [devnet.createDirectory(), join(ROOT, "clients/typescript")];
  const runTool = (...command: string[]) =>
    execFileSync("npx", ["--no", "--", ...command], { cwd });
  const document = join(output, "openapi.json");
  writeFileSync(document, await (await fetch(`${devnet.url}/openapi.json`)).text());
  runTool("openapi-typescript", document, "--output", join(output, "openapi.ts"));
  const plugins = [{ local: "protoc-gen-es", out: output, opt: "target=ts" }];
  const template = JSON.stringify({ version: "v2", plugins });
  runTool("buf", "generate", join(ROOT, "crates/rubicon-api/proto"), "--template", template);
  for (const name of ["openapi.ts", "rubicon_pb.ts"]) {
    const [expectedPath, path] = [join(output, name), join(cwd, "src/generated", name)];
    if (process.env.UPDATE_GENERATED) copyFileSync(expectedPath, path);
    const isCurrent = readFileSync(path).equals(readFileSync(expectedPath));
    assert(isCurrent, `${name} is stale; run clients/generate.sh`);
  }
});

test("a payment appears in its status, trace, receipt, events and statement", async (context) => {
  const { client, url } = devnet;
  const payer = await Payer.open(join(devnet.createDirectory(), "payments.db"), { url });
  context.after(() => payer.close());
  const [to, reference] = [createAddress(), "order 1&2"];
  const action = { transfers: Array(3).fill({ to, amount: 5 }) };
  const signer = await devnet.readSigner(0);
  const { id } = await payer.pay({ idempotencyKey: "key", signer, action, reference });
  for await (const { entries } of client.watchAccount(to)) {
    if (entries.some((entry) => entry.payment_id === id)) break;
  }
  assert.equal((await client.getStatus(id)).status, "settled");
  assert.equal((await client.getTrace(id)).result.id, id);
  assert.equal((await client.getReceipt(id)).claim.kind, "receipt");
  assert.equal((await client.getSupply()).minted, "0");

  const endMs = (await client.getStatement(to)).chain_time_ms + 1;
  const query = { from_time_ms: 0, to_time_ms: endMs, limit: 2, reference };
  const pages = await collectItems(client.iterateStatement(to, query));
  assert.deepEqual(
    pages.map((page) => page.entries.length),
    [2, 1],
  );
  const futurePages = client.iterateStatement(to, { ...query, to_time_ms: endMs + 3_600_000 });
  await assert.rejects(futurePages.next(), /incomplete/);
  await assert.rejects(client.getAccount("../chain"), ApiError);
  await assert.rejects(client.watchAccount("rub1typo").next(), /checksum/);
});

test("a proxy's error and a dropped history have their own errors", async (context) => {
  let [status, body] = [502, "<html>"];
  const server = createServer((_, response) => response.writeHead(status).end(body));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const client = new Client(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  for (body of ["<html>", "null", '{"status": 502}'])
    await assert.rejects(client.getChain(), ApiError);

  const error = { error: "history_dropped", message: "", resume_height: 7, resume_cursor: "ab" };
  const expected = { name: "HistoryDroppedError", resumeHeight: 7, resumeCursor: "ab" };
  [status, body] = [410, JSON.stringify(error)];
  await assert.rejects(client.getStatement("address"), expected);
  [status, body] = [200, `event: error\ndata: ${JSON.stringify(error)}\n\n`];
  await assert.rejects(client.watchAccount("address").next(), expected);
  body = 'data: {"entr';
  await assert.rejects(client.watchAccount("address").next(), /the stream ended/);
});
