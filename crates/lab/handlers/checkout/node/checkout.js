// A ticket checkout: it validates an order, charges for it over HTTP, and saves it in DynamoDB.
//
// Both requests go through their library's whole call path, and are answered locally at the point where they
// would be sent. The answer describes them, so that the lab can verify them (crates/lab/src/order.rs).

const { DynamoDBClient, PutItemCommand } = require("@aws-sdk/client-dynamodb");
const axios = require("axios");
const { z } = require("zod");

const probe = require("./probe.js");

const Seat = z.object({
  row: z.string().regex(/^[A-Z]$/),
  number: z.number().int().positive(),
  price_cents: z.number().int().nonnegative(),
});
const Order = z.object({
  id: z.string().min(1).max(64),
  email: z.email().toLowerCase(),
  seats: z.array(Seat).min(1).max(8),
});

/** Stands in for the payment provider, which answers with the charge that it was sent. */
async function approveLocally(config) {
  return { status: 200, headers: {}, data: config.data, config };
}

/** Stands in for DynamoDB, and keeps the signed request that it would have received. */
async function saveLocally({ protocol, hostname, path, headers, body }) {
  lastSaved = { url: `${protocol}//${hostname}${path}`, headers, body: new TextDecoder().decode(body) };
  return { response: { statusCode: 200, headers: {}, body: Buffer.from("{}") } };
}

let lastSaved;
const payments = axios.create({ baseURL: "https://payments.example", adapter: approveLocally });
const orders = new DynamoDBClient({
  region: "us-east-1",
  credentials: {
    accessKeyId: process.env.ORDERS_ACCESS_KEY_ID,
    secretAccessKey: process.env.ORDERS_SECRET_ACCESS_KEY,
  },
  requestHandler: { handle: saveLocally },
});

async function buy(fields) {
  const order = Order.parse(fields);
  const cents = order.seats.reduce((total, seat) => total + seat.price_cents, 0);
  const charge = await payments.post("/charges", { order: order.id, cents });
  const Item = { id: { S: order.id }, email: { S: order.email }, cents: { N: String(cents) } };
  await orders.send(new PutItemCommand({ TableName: "orders", Item, ConditionExpression: "attribute_not_exists(id)" }));
  return { charge: charge.data, saved: lastSaved };
}

/** An event without an order is a health check. */
exports.handler = async (event) => {
  const cpu_before_us = cpuTime();
  if (event.requestContext) event = JSON.parse(event.body); // It came through a function URL.
  const answer = await probe.run(event, async () => event.order && { purchase: await buy(event.order) });
  return { ...answer, cpu_before_us, cpu_after_us: cpuTime() };
};

function cpuTime() {
  const { user, system } = process.cpuUsage();
  return user + system;
}
