# What Lambda modules commonly declare, beyond examples/shop. It knows nothing of this platform.

terraform {
  required_providers {
    aws     = { source = "registry.terraform.io/hashicorp/aws" }
    archive = { source = "registry.terraform.io/hashicorp/archive" }
  }
}

provider "aws" {
  default_tags { tags = { stage = var.is_changed ? "two" : "one" } }
}

variable "is_changed" { type = bool }

data "aws_region" "here" {}
data "aws_partition" "here" {}
data "aws_caller_identity" "me" {}
data "aws_iam_policy" "tracing" { arn = "arn:aws:iam::aws:policy/AWSXRayDaemonWriteAccess" }
data "aws_iam_policy" "basic" { name = "AWSLambdaBasicExecutionRole" }

data "aws_iam_policy_document" "trust" {
  statement {
    actions = ["sts:AssumeRole"]
    principals {
      type        = "Service"
      identifiers = var.is_changed ? ["lambda.amazonaws.com", "edgelambda.amazonaws.com"] : ["lambda.amazonaws.com"]
    }
  }
}

resource "aws_iam_role" "app" {
  name_prefix           = "Orders-"
  path                  = "/service-role/"
  description           = var.is_changed ? "Orders & <refunds>" : "Orders"
  max_session_duration  = var.is_changed ? 7200 : 3600
  permissions_boundary  = var.is_changed ? "arn:aws:iam::aws:policy/PowerUserAccess" : null
  force_detach_policies = true
  assume_role_policy    = data.aws_iam_policy_document.trust.json
}

resource "aws_iam_policy" "app" {
  name = "orders"
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [
      { Effect = "Allow", Action = ["logs:CreateLogStream", "logs:PutLogEvents"], Resource = "${aws_cloudwatch_log_group.app.arn}:*" },
      { Effect = var.is_changed ? "Deny" : "Allow", Action = "secretsmanager:GetSecretValue", Resource = aws_secretsmanager_secret.app.arn },
      { Effect = "Allow", Action = "lambda:InvokeFunction", Resource = "arn:aws:lambda:${data.aws_region.here.region}:${data.aws_caller_identity.me.account_id}:function:*" },
      { Effect = "Deny", Action = "s3:*", Resource = "*", Condition = { Bool = { "aws:SecureTransport" = "false" } } },
    ]
  })
}

resource "aws_iam_policy_attachment" "app" {
  name       = "orders"
  roles      = [aws_iam_role.app.name]
  policy_arn = aws_iam_policy.app.arn
}

resource "aws_iam_role_policy" "tracing" {
  role   = aws_iam_role.app.id
  policy = data.aws_iam_policy.tracing.policy
}

resource "aws_iam_role_policy_attachment" "of_aws" {
  for_each   = { basic = data.aws_iam_policy.basic.arn, s3 = "arn:${data.aws_partition.here.partition}:iam::aws:policy/AmazonS3ReadOnlyAccess" }
  role       = aws_iam_role.app.name
  policy_arn = each.value
}

resource "aws_cloudwatch_log_group" "app" {
  name              = "/apps/orders"
  retention_in_days = var.is_changed ? 0 : 14
}

data "aws_secretsmanager_random_password" "unused" { password_length = 20 }

resource "aws_secretsmanager_secret" "app" {
  name_prefix = "orders/"
  description = var.is_changed ? "Rotated" : null
}

resource "aws_secretsmanager_secret_version" "app" {
  secret_id     = aws_secretsmanager_secret.app.id
  secret_string = var.is_changed ? "second" : "first"
}

data "aws_secretsmanager_secret_version" "app" {
  secret_id  = aws_secretsmanager_secret.app.id
  version_id = aws_secretsmanager_secret_version.app.version_id
}

data "archive_file" "app" {
  type        = "zip"
  output_path = "${path.module}/app.zip"
  source {
    filename = "index.py"
    content  = <<-PYTHON
      import boto3, os
      def handler(event, context):
          print("changed: ${var.is_changed}")
          return boto3.client("secretsmanager").get_secret_value(SecretId=os.environ["SECRET"])["SecretString"]
    PYTHON
  }
}

resource "aws_lambda_layer_version" "shared" {
  layer_name          = "shared"
  filename            = data.archive_file.app.output_path
  compatible_runtimes = ["python3.13"]
}

resource "aws_lambda_function" "app" {
  function_name                  = "orders"
  role                           = aws_iam_role.app.arn
  runtime                        = "python3.13"
  handler                        = "index.handler"
  filename                       = data.archive_file.app.output_path
  source_code_hash               = data.archive_file.app.output_base64sha256
  layers                         = [aws_lambda_layer_version.shared.arn]
  timeout                        = 60
  publish                        = true
  reserved_concurrent_executions = 5
  environment { variables = { SECRET = aws_secretsmanager_secret.app.arn } }
  tracing_config { mode = var.is_changed ? "PassThrough" : "Active" }
  dynamic "dead_letter_config" {
    for_each = var.is_changed ? [] : [1]
    content { target_arn = aws_lambda_function.failed.arn }
  }
  logging_config {
    log_format = "JSON"
    log_group  = aws_cloudwatch_log_group.app.name
  }
}

resource "aws_iam_role" "failed" {
  assume_role_policy  = data.aws_iam_policy_document.trust.json
  managed_policy_arns = ["arn:aws:iam::aws:policy/AmazonRekognitionReadOnlyAccess"]
  inline_policy {
    name   = "tracing"
    policy = data.aws_iam_policy.tracing.policy
  }
}

resource "aws_lambda_function" "failed" {
  function_name = "failed-orders"
  role          = aws_iam_role.failed.arn
  runtime       = "python3.13"
  handler       = "index.handler"
  filename      = data.archive_file.app.output_path
}

resource "aws_lambda_permission" "app" {
  for_each       = { apigateway = null, s3 = aws_lambda_function.app.version }
  statement_id   = "from-${each.key}"
  function_name  = aws_lambda_function.app.function_name
  qualifier      = each.value
  action         = "lambda:InvokeFunction"
  principal      = "${each.key}.amazonaws.com"
  source_arn     = "arn:aws:s3:::orders/*"
  source_account = data.aws_caller_identity.me.account_id
}

resource "aws_lambda_function_event_invoke_config" "app" {
  function_name          = aws_lambda_function.app.function_name
  maximum_retry_attempts = 0
}

data "aws_lambda_function" "app" { function_name = aws_lambda_function.app.function_name }
data "aws_iam_role" "app" { name = aws_iam_role.app.name }

output "secret" { value = nonsensitive(data.aws_secretsmanager_secret_version.app.secret_string) }
