# Python ignored `.pth` files and `sitecustomize`

**Showed:** The folders that `.pth` files named were not searched, their `import` lines did not run, and neither did a `sitecustomize` on `PYTHONPATH`.

**Cause:** Python is started with `-S`, to save time.

**Fix:** The bootstrap looks for both just before it imports the handler, and loads `site` only if there are any. The SDK stays last on the path. A function that sets `PYTHONPATH` also lost its layers' folders, and now keeps them. A `.pth` file that is not short text, such as a PyTorch model, is left alone.

**Test:** `test_python_runs_pth_files_and_sitecustomize`.

**Cost:** Each start lists the function's folder and its layers' once more.
