import Redis from "ioredis";

export const cache = new Redis({ host: process.env.SERVICES });

export async function sell() {
  const id = crypto.randomUUID();
  await cache.incr(id);
  return id;
}
