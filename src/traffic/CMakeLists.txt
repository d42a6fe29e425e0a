find_package(absl REQUIRED GLOBAL)
add_kestrel_module(traffic kestrel_base absl::function_ref)
