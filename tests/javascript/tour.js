// A function's life through AWS's JavaScript SDK. Arguments: the runtime and the sample's zip.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import * as sdk from "@aws-sdk/client-lambda";

const [Runtime, zip] = process.argv.slice(2);
const client = new sdk.Lambda({ maxAttempts: 1 });
const FunctionName = "sample";

async function invoke(event, Qualifier) {
  const answer = await client.invoke({ FunctionName, Qualifier, Payload: JSON.stringify(event) });
  return { ...answer, body: JSON.parse(answer.Payload.transformToString()) };
}

const { FunctionArn } = await client.createFunction({
  FunctionName,
  Runtime,
  Role: "arn:aws:iam::123456789012:role/test",
  Handler: "index.handler",
  Timeout: 30,
  Code: { ZipFile: readFileSync(zip) },
});
await sdk.waitUntilFunctionActiveV2({ client, maxWaitTime: 10 }, { FunctionName });
assert.equal((await invoke({ echo: "héllo" }, "$LATEST")).body.echo, "héllo");

const { Version } = await client.publishVersion({ FunctionName: FunctionArn });
await client.createAlias({ FunctionName, Name: "live", FunctionVersion: Version });
assert.equal((await invoke({}, "live")).ExecutedVersion, Version);

const failed = await invoke({ throw: "sold out" });
assert.deepEqual([failed.FunctionError, failed.body.errorMessage], ["Unhandled", "sold out"]);

await client.putFunctionConcurrency({ FunctionName, ReservedConcurrentExecutions: 0 });
await assert.rejects(invoke({}), {
  name: "TooManyRequestsException",
  Reason: "ReservedFunctionConcurrentInvocationLimitExceeded",
});

const versions = [];
for await (const page of sdk.paginateListVersionsByFunction({ client, pageSize: 1 }, { FunctionName })) {
  versions.push(...page.Versions.map((version) => version.Version));
}
assert.deepEqual(versions, ["$LATEST", Version]);

await client.deleteFunction({ FunctionName });
await assert.rejects(invoke({}), sdk.ResourceNotFoundException);
