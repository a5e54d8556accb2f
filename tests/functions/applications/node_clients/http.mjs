// Neither client retries, so a request fails if it is sent on the template's connection.
import http from "node:http";
import https from "node:https";

const TARGETS = [
  [http, process.env.COLLECTOR],
  [https, `https://${process.env.SERVICES}`],
];

async function post(body) {
  for (const [{ request }, url] of TARGETS) {
    await new Promise((resolve, reject) => {
      const onResponse = (response) => response.resume().on("end", resolve);
      request(url, { method: "POST" }, onResponse).on("error", reject).end(body);
    });
    await (await fetch(url, { method: "POST", body })).text();
  }
}

// It has not finished when the import ends.
const first = post("");

export async function sell() {
  const id = crypto.randomUUID();
  await first;
  await post(id);
  return id;
}
