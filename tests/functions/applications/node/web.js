const { Logger } = require("@aws-lambda-powertools/logger");
const express = require("express");
const serverless = require("serverless-http");

const logger = new Logger({ serviceName: "tickets" });
const app = express().use(express.json());
app.post("/shows/:show", (request, response) => {
  logger.info("sold");
  response.json({ show: request.params.show, seats: request.body.seats });
});

const serve = serverless(app);
exports.handler = (event, context) => {
  logger.addContext(context);
  return serve(event, context);
};
