// Neither client retries, so a request fails if it is sent on the template's connection.
import { request } from "node:http";

async function post(body) {
  await new Promise((resolve, reject) => {
    const onResponse = (response) => response.resume().on("end", resolve);
    request(process.env.COLLECTOR, { method: "POST" }, onResponse).on("error", reject).end();
  });
  await (await fetch(process.env.COLLECTOR, { method: "POST", body })).text();
}

// It has not finished when the import ends.
const first = post("");

export async function sell() {
  const id = crypto.randomUUID();
  await first;
  await post(id);
  return id;
}
