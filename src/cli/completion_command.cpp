// The scripts pass the words before the cursor to `kestrel completion --words`, which prints the candidates. Without a
// candidate, the shell completes file names.
#include "cli/command.hpp"

namespace kestrel {
namespace {

constexpr Duration kDaemonTimeout = 500ms;

constexpr std::string_view kBashScript =
    R"script(# Completion for kestrel. Load it with: source <(kestrel completion bash)
_kestrel() {
  local candidate current=${COMP_WORDS[COMP_CWORD]}
  COMPREPLY=()
  while IFS= read -r candidate; do
    [[ $candidate == "$current"* && ($candidate != -* || $current == -*) ]] || continue
    printf -v candidate %q "$candidate"
    COMPREPLY+=("$candidate")
  done < <("$1" completion --words -- kestrel "${COMP_WORDS[@]:1:COMP_CWORD-1}" 2>/dev/null)
}
complete -o default -F _kestrel kestrel)script";

constexpr std::string_view kZshScript = R"script(#compdef kestrel
# Completion for kestrel. Load it with: source <(kestrel completion zsh)
_kestrel() {
  local -a candidates
  candidates=(${(f)"$("${words[1]}" completion --words -- "${(@)words[1,CURRENT-1]}" 2>/dev/null)"})
  [[ $PREFIX == -* ]] || candidates=(${candidates:#-*})
  compadd -a candidates || _files
}
if [[ ${funcstack[1]} == _kestrel ]]; then _kestrel "$@"; else compdef _kestrel kestrel; fi)script";

using Words = std::vector<std::string>;

void add_values(const CLI::Option& option, CommandContext& context, Words& candidates) {
  const std::string type = option.get_type_name();
  if (type.find('|') != std::string::npos) {
    std::ranges::copy(CLI::detail::split(type, '|'), std::back_inserter(candidates));
  } else if (type == "PEER" || type == "BULK_PEER" || type == "LINK") {
    const auto status = context.get_client().request_json("GET", "/v1/status", kDaemonTimeout);
    if (!status) return;
    // The store's peers include those that are no longer configured.
    const Json& parent = type == "BULK_PEER" ? status->at("bulk") : *status;
    for (const Json& item : parent.at(type == "LINK" ? "links" : "peers")) {
      candidates.push_back(escape_text(item.at("name").get<std::string>()));
    }
  }
}

// `words` starts with the program's name.
Words list_candidates(const CLI::App& program, const Words& words, CommandContext& context) {
  const auto is_any = [](const CLI::App*) { return true; };
  const CLI::App* command = &program;
  const CLI::Option* pending_option = nullptr;  // The previous word, if it takes a value.
  for (const std::string& word : words) {
    if (const CLI::Option* option = std::exchange(pending_option, nullptr)) {
      if (option->check_name("--socket")) context.socket_path = word;
    } else if (word.starts_with('-')) {
      option =
          command->get_option_no_throw(word) ? command->get_option_no_throw(word) : program.get_option_no_throw(word);
      if (option && option->get_items_expected_min() > 0) pending_option = option;
    } else {
      for (const CLI::App* subcommand : command->get_subcommands(is_any)) {
        if (subcommand->get_name() == word) command = subcommand;
      }
    }
  }

  Words candidates;
  if (pending_option) {
    add_values(*pending_option, context, candidates);
    return candidates;
  }
  for (const CLI::App* subcommand : command->get_subcommands(is_any)) candidates.push_back(subcommand->get_name());
  for (const CLI::App* scope = command; scope; scope = scope->get_parent()) {
    for (const CLI::Option* option : scope->get_options()) {
      if (option->get_group().empty()) continue;
      if (option->get_positional()) add_values(*option, context, candidates);
      for (const std::string& name : option->get_lnames()) candidates.push_back("--" + name);
    }
  }
  return candidates;
}

}  // namespace

CommandAction define_completion_command(CLI::App& command) {
  const auto words = std::make_shared<Words>();
  const CLI::Option* lists_candidates = command.add_flag("--words")->group("");
  command.add_option("SHELL", *words, "The shell")->type_name("bash|zsh")->required();
  return [words, lists_candidates, program = command.get_parent()](CommandContext& context) -> Result<int> {
    if (lists_candidates->count() > 0) {
      for (const std::string& candidate : list_candidates(*program, *words, context)) {
        context.print_text(candidate + "\n");
      }
      return 0;
    }
    if (*words != Words{"bash"} && *words != Words{"zsh"}) return make_error("the shell must be bash or zsh");
    const std::string_view script = words->front() == "bash" ? kBashScript : kZshScript;
    context.print_result({{"script", script}}, script);
    return 0;
  };
}

}  // namespace kestrel
