# `kedge dashboard` on the store, and its page in a real browser.
packages chromium curl

# dashboard [PREFIX...]: starts it, behind that command.
dashboard() {
  if (($#)); then "$@" "$K" dashboard --listen 127.0.0.1:0; else "$K" dashboard --store "$S" --listen 127.0.0.1:0; fi >"$T/url" 2>"$T/dashboard.log" &
  await test -s "$T/url"
  url=$(cat "$T/url")
}
# served PATH: prints what it answers.
served() { curl -s --noproxy '*' -H "Authorization: Bearer ${url#*#}" "${url%#*}$1"; }
# measures LINE: whether the metrics have it.
measures() { served metrics | grep -qxF "$1"; }
# shows PATTERN: whether the page has it, once it has loaded. It leaves the page in $T/page. The browser can reach only the loopback address.
shows() {
  HOME=$T chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update --no-proxy-server \
    --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --user-data-dir="$T/browser" --virtual-time-budget=1000 --dump-dom "$url" >"$T/page" 2>/dev/null
  grep -qE "$1" "$T/page"
}
# load: waits for a page with a verdict. verdict and marks then print that, and how many checkpoints are drawn as durable.
load() { await shows 'class="badge [a-z]'; }
verdict() { sed -E 's,</?code>,,g' "$T/page" | grep -oE '(id="level"|<li data-key)[^>]*>[^<]+' | sed 's/^[^>]*>//' | paste -sd '|'; }
marks() { grep -oE '<circle[^>]*class="durable"' "$T/page" | wc -l; }
