"""With NODE_PATH=./src, a function has `src/utils/a.js` and its layer has `utils/b.js`."""
from _worker import *
CODE = "exports.h = async () => { try { return require('utils/b') } catch (e) { return e.code } }"
with small_cluster(1) as c:
    t = c.tenant("t")
    layer = t.must("POST", "/2018-10-31/layers/l/versions", {"Content": deflated({"nodejs/node_modules/utils/b.js": "module.exports = 'layer'"})})
    def required(name, path):
        t.must("POST", "/2015-03-31/functions", {"FunctionName": name, "Runtime": "nodejs22.x", "Handler": "m.h", "Role": "arn:aws:iam::000000000000:role/x", "Timeout": 30,
            "Code": deflated({"m.js": CODE, "src/utils/a.js": ""}), "Layers": [layer["LayerVersionArn"]], "Environment": {"Variables": {"NODE_PATH": path}}})
        r = t.invoke(name); assert ok(r), r; return json.loads(r.body)
    assert required("both", "./src:/opt/nodejs/node_modules") == "layer"
    got = required("own", "./src"); verdict(got != "layer", f"require('utils/b') gave {got}")
